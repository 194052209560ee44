// The selected node or link: the search field, and the details below it.

import { describeStream, describeTarget, listStreams } from "./descriptions.js";
import { createElement, getElement, updateChildren } from "./dom.js";

export class Selection {
  /** [], [node], or the two ends of a link. */
  nodes = [];
  #searchInput = getElement("node-search");
  #neighborSelect = getElement("node-neighbor");

  constructor(cluster, viewport, handleChange) {
    this.cluster = cluster;
    this.handleChange = handleChange;
    const labels = cluster.labels.slice(0, cluster.state.problems.length);
    getElement("node-names").append(...labels.map((label) => new Option(label)));
    this.#searchInput.addEventListener("input", () => {
      const matches = cluster.searchNodes(this.#searchInput.value);
      if (matches.length === 1) viewport.centerNode(matches[0]);
      this.#setNodes(matches.length === 1 ? matches : []);
    });
    this.#neighborSelect.addEventListener("change", ({ target }) =>
      this.#setNodes(target.value ? [this.nodes[0], Number(target.value)] : [this.nodes[0]]));
    getElement("selection-clear").addEventListener("click", () => this.selectNodes([]));
    document.addEventListener("keydown", (event) => event.key === "Escape" && this.selectNodes([]));
  }

  selectNodes(nodes) {
    this.#searchInput.value = this.cluster.labels[nodes[0]] ?? "";
    this.#setNodes(nodes);
  }

  renderDetails() {
    const { cluster, nodes } = this;
    const neighbors = new Set([...cluster.getLinks(nodes[0]).map(([neighbor]) => neighbor), ...nodes.slice(1)]);
    const options = [...neighbors].map((node) => new Option(cluster.labels[node], node));
    updateChildren(this.#neighborSelect, [new Option("no link", ""), ...options]);
    this.#neighborSelect.value = nodes[1] ?? "";
    getElement("selection-summary").textContent = nodes.length ? describeTarget(cluster, nodes) : this.#describeSearch();
    const streams = nodes.length === 1 ? listStreams(cluster, nodes[0]) : [];
    const rows = streams.map((stream) => describeStream(cluster, stream)).sort();
    updateChildren(getElement("selection-streams"), rows.map((text) => createElement("li", {}, text)));
  }

  #describeSearch() {
    const query = this.#searchInput.value.trim();
    if (!query) return "Search for a node, or click a node or a link on the map.";
    return `${this.cluster.searchNodes(query).length || "No"} nodes match "${query}".`;
  }

  #setNodes(nodes) {
    this.nodes = nodes;
    this.renderDetails();
    this.handleChange();
  }
}
