// The chat box. Every token of a reply is an element that shows its route when clicked.

import { createElement, formatCount, getElement } from "./dom.js";
import { readChunks, sendJson } from "./http.js";

const SCROLL_TOLERANCE = 4;

export class ChatBox {
  streamId = null;
  #messages = [];
  #request = null;
  #isTokenPinned = false;
  #log = getElement("chat-log");
  #input = getElement("chat-input");
  #stationSelect = getElement("chat-station");

  constructor(cluster, showToken) {
    Object.assign(this, { cluster, showToken });
    const labels = cluster.labels.slice(cluster.satelliteCount, cluster.drawnNodeCount);
    this.#stationSelect.append(...labels.map((label, index) => new Option(label, index)));
    this.#input.form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.#request && this.#input.value.trim()) this.#sendMessage(this.#input.value);
    });
    this.#input.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.#input.form.requestSubmit();
    });
    getElement("chat-stop").addEventListener("click", () => this.#request.abort());
    getElement("chat-clear").addEventListener("click", () => {
      this.#request?.abort();
      this.#messages = [];
      this.#log.replaceChildren();
      this.showToken(null);
    });
    this.#setRequest(null);
  }

  async #sendMessage(content) {
    const question = { role: "user", content };
    const body = {
      station: Number(this.#stationSelect.value),
      max_tokens: Number(getElement("chat-max-tokens").value),
      messages: [...this.#messages, question],
    };
    this.#input.value = "";
    this.#isTokenPinned = false;
    this.#appendParagraph("user", content);
    const reply = this.#appendParagraph("assistant");
    this.#log.scrollTop = this.#log.scrollHeight;
    this.#setRequest(new AbortController());
    try {
      await this.#readReply(body, reply);
    } catch (error) {
      if (error.name !== "AbortError") this.#appendParagraph("error", error.message);
      else if (reply.isConnected) this.#appendParagraph("muted", "Stopped.");
    }
    this.#setRequest(null);
    if (!reply.isConnected) return; // The conversation was cleared.
    if (reply.hasChildNodes()) {
      this.#messages.push(question, { role: "assistant", content: reply.textContent });
    } else {
      reply.remove();
      this.#input.value ||= content;
    }
  }

  async #readReply(body, reply) {
    const { labels, layout, satelliteCount } = this.cluster;
    let station = satelliteCount + body.station;
    /** The first failure since the last token, and the paragraph that reports it. */
    let failure = null;
    for await (const chunk of readChunks(await sendJson("POST", "/dashboard/chat", body, this.#request.signal))) {
      if (chunk.failover) {
        failure ??= { text: `${labels[station]}: ${chunk.failover}`, paragraph: this.#appendParagraph("muted") };
        station = satelliteCount + ((station - satelliteCount + 1) % layout.stations.length);
      }
      if (failure) {
        const action = chunk.failover ? "Trying" : `Continued from token ${chunk.sequence_number} at`;
        this.#updateLog(() => (failure.paragraph.textContent = `${failure.text} ${action} ${labels[station]}.`));
      }
      if (chunk.failover) continue;
      failure = null;
      this.streamId = chunk.id;
      if (chunk.trace) this.#appendToken(reply, { ...chunk, station });
      const reason = chunk.choices[0].finish_reason;
      if (reason === "length") {
        this.#appendParagraph("muted", `The reply ends at its limit of ${formatCount(reply.children.length, "token")}.`);
      } else if (reason && reason !== "stop") {
        this.#appendParagraph("muted", `The reply ends with finish_reason "${reason}".`);
      }
    }
  }

  #appendToken(reply, token) {
    const element = createElement("span", {}, token.choices[0].delta.content ?? "");
    const selectToken = () => {
      this.#log.querySelector(".selected")?.classList.remove("selected");
      element.classList.add("selected");
      this.showToken(token);
    };
    element.addEventListener("click", () => {
      this.#isTokenPinned = !(this.#isTokenPinned && element.classList.contains("selected"));
      selectToken();
    });
    this.#updateLog(() => reply.append(element));
    if (!this.#isTokenPinned) selectToken();
  }

  #appendParagraph(className, ...children) {
    const paragraph = createElement("p", { className }, ...children);
    this.#updateLog(() => this.#log.append(paragraph));
    return paragraph;
  }

  /** Scrolls to the end after changeContent, unless the reader has scrolled up. */
  #updateLog(changeContent) {
    const log = this.#log;
    const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight <= SCROLL_TOLERANCE;
    changeContent();
    if (isAtEnd) log.scrollTop = log.scrollHeight;
  }

  #setRequest(request) {
    this.#request = request;
    getElement("chat-submit").disabled = Boolean(request);
    getElement("chat-stop").disabled = !request;
  }
}
