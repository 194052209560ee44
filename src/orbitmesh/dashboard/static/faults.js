// Injects and ends faults, and lists what each did to the streams.

import { describeOutcome } from "./descriptions.js";
import { createElement, createRow, formatCount, getElement, updateChildren } from "./dom.js";
import { sendJson } from "./http.js";

const MAX_LISTED_STREAM_COUNT = 4;

export class FaultPanel {
  #buttons = getElement("fault-actions").querySelectorAll("button");
  #isPending = false;

  constructor(cluster, selection, getChatStreamId) {
    Object.assign(this, { cluster, selection, getChatStreamId });
    for (const button of this.#buttons) {
      // event.detail counts the clicks of a double click, and is 0 for the keyboard.
      button.addEventListener("click", (event) => event.detail <= 1 && this.#sendAction(button.value));
      button.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault());
    }
  }

  /** Enables the actions that apply to the selection. */
  updateButtons() {
    const nodeCount = this.selection.nodes.length;
    for (const button of this.#buttons) {
      button.disabled = button.value === "restore" ? !nodeCount : nodeCount !== (button.value === "cut" ? 2 : 1);
    }
  }

  renderFaults() {
    const { fault_effects: effects, fault_count: faultCount } = this.cluster.state;
    getElement("fault-summary").textContent = `${faultCount} active`;
    updateChildren(getElement("faults"), effects.map((effect) => this.#createFaultRow(effect)));
  }

  #createFaultRow({ fault, streams }) {
    const { labels, ids, state } = this.cluster;
    const targets = [...fault.nodes.map((name) => [name]), ...fault.links];
    const firstTarget = targets[0].map((name) => labels[ids.get(name)]).join(" – ");
    const label = `${fault.action} ${firstTarget}${targets.length > 1 ? ` and ${targets.length - 1} more` : ""}`;
    const remaining = fault.end_time === null ? "permanent" : `${Math.ceil(fault.end_time - state.time)} s left`;
    const lines = this.#describeStreams(streams).map((line) => createElement("p", { className: "muted" }, line));
    return createRow(label, fault.is_active ? remaining : "ended", ...lines);
  }

  #describeStreams(streams) {
    if (!streams) return ["Its effect was not observed, because no page was visible."];
    if (!streams.length) return ["It was not the station, the store or in the lane of any stream."];
    const isChat = ([before]) => Boolean(this.getChatStreamId()?.includes(`-${before.id}`));
    const listed = streams.toSorted((a, b) => isChat(b) - isChat(a)).slice(0, MAX_LISTED_STREAM_COUNT);
    const lines = listed.map((pair) =>
      `${isChat(pair) ? "This chat" : `Stream ${pair[0].id}`}: ${describeOutcome(this.cluster, ...pair)}`);
    const omittedCount = streams.length - listed.length;
    return omittedCount ? [...lines, `and ${formatCount(omittedCount, "more stream")}`] : lines;
  }

  async #sendAction(action) {
    const durationInput = getElement("fault-duration");
    if (this.#isPending || (action !== "restore" && !durationInput.reportValidity())) return;
    const names = this.selection.nodes.map((node) => this.cluster.names[node]);
    const targets = names.length === 2 ? { links: [names] } : { nodes: names };
    getElement("fault-error").textContent = "";
    this.#isPending = true;
    try {
      if (action === "restore") await sendJson("DELETE", "/faults", targets);
      else await sendJson("POST", "/faults", { action, ...targets, duration_s: Number(durationInput.value) });
    } catch (error) {
      getElement("fault-error").textContent = error.message;
    }
    this.#isPending = false;
  }
}
