// What the page knows about the cluster. Node ids are satellites first, then stations.

export class Cluster {
  state = null;
  /** The current plans: of fixed lanes, or of bands, whose stages are their rings. */
  lanes = [];

  constructor(layout) {
    this.layout = layout;
    this.names = layout.names;
    this.ids = new Map(layout.names.map((name, node) => [name, node]));
    this.satelliteCount = layout.plane_count * layout.slot_count;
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

  getNeighbors(node) {
    return this.state.links.filter(([a, b]) => a === node || b === node).map(([a, b]) => (a === node ? b : a));
  }
}
