// What the page knows about the cluster. Node ids are satellites, then stations, controllers and stores.

export class Cluster {
  state = null;
  /** The current plans: of fixed lanes, or of bands, whose stages are their rings. */
  lanes = [];

  constructor(layout) {
    this.layout = layout;
    /** The names that the admin API accepts. */
    this.names = layout.names;
    /** The names that the page shows, which include a station's location. */
    this.labels = layout.labels;
    this.ids = new Map(layout.names.map((name, node) => [name, node]));
    this.satelliteCount = this.ids.get("station-00");
    this.drawnNodeCount = this.satelliteCount + layout.stations.length;
  }

  get hasBands() {
    return this.state.layout === "bands";
  }

  isSatellite(node) {
    return node < this.satelliteCount;
  }

  getStation(node) {
    return this.layout.stations[node - this.satelliteCount];
  }

  /** Returns [neighbor, isUp] for each scheduled link of node. */
  getLinks(node) {
    const links = this.state.links.filter(([a, b]) => a === node || b === node);
    return links.map(([a, b, isUp]) => [a === node ? b : a, isUp]);
  }

  /** Returns the satellites of a cell, as the part of each of its rings. */
  listCellRings({ bands, columns }) {
    const rings = this.lanes.filter(({ lane }) => bands.includes(lane)).flatMap(({ stages }) => stages);
    return rings.map((members) => columns.map((column) => members[column]));
  }

  /** Returns the node whose name is query, or else all nodes whose label contains it. Ignores case. */
  searchNodes(query) {
    const text = query.trim().toLowerCase();
    const nodes = [...this.state.problems.keys()].filter((node) => text && this.labels[node].toLowerCase().includes(text));
    return nodes.includes(this.ids.get(text)) ? [this.ids.get(text)] : nodes;
  }

  joinLabels(nodes) {
    return nodes.map((node) => this.labels[node]).join(", ");
  }
}
