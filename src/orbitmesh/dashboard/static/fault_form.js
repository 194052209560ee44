// The controls that inject faults through POST /faults.

import { getElement } from "./dom.js";
import { postJson } from "./http.js";

export class FaultForm {
  #nodeInput = getElement("fault-node");
  #neighborSelect = getElement("fault-neighbor");

  constructor(cluster, handleSelectionChange) {
    this.cluster = cluster;
    this.handleSelectionChange = handleSelectionChange;
    getElement("node-names").append(...cluster.names.map((name) => new Option(name)));
    this.#nodeInput.addEventListener("input", () => this.#listNeighbors());
    this.#neighborSelect.addEventListener("change", handleSelectionChange);
    getElement("fault-form").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#injectFault(event.submitter.value);
    });
  }

  /** Returns the ids of the selected node and of the other end of the selected link, if any. */
  getSelectedNodes() {
    const nodes = [this.#nodeInput.value, this.#neighborSelect.value].map((name) => this.cluster.ids.get(name));
    return nodes.filter((node) => node !== undefined);
  }

  selectNodes(node, neighbor) {
    this.#nodeInput.value = this.cluster.names[node];
    this.#listNeighbors();
    if (neighbor !== undefined) this.#neighborSelect.value = this.cluster.names[neighbor];
  }

  #listNeighbors() {
    const { ids, names, state } = this.cluster;
    const neighbors = state ? this.cluster.getNeighbors(ids.get(this.#nodeInput.value)) : [];
    this.#neighborSelect.replaceChildren(...neighbors.map((node) => new Option(names[node])));
    this.handleSelectionChange();
  }

  async #injectFault(action) {
    const name = this.#nodeInput.value;
    const targets = action === "cut" ? { links: [[name, this.#neighborSelect.value]] } : { nodes: [name] };
    getElement("fault-error").textContent = "";
    try {
      await postJson("/faults", { action, ...targets, duration_s: Number(getElement("fault-duration").value) });
    } catch (error) {
      getElement("fault-error").textContent = error.message;
    }
  }
}
