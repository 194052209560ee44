// Projects nodes to pixels, with zoom and pan. Both projections wrap around horizontally.

const MAX_ZOOM = 12;
const STATION_ROW_HEIGHT = 0.07;

export class Viewport {
  isEarth = true;
  zoom = 1;
  offset = [0, 0];
  /** The pixel position of each node, by id. */
  points = [];

  constructor(cluster, canvas) {
    this.cluster = cluster;
    this.canvas = canvas;
  }

  updatePoints() {
    this.width = this.canvas.clientWidth * this.zoom;
    this.height = this.canvas.clientHeight * this.zoom;
    this.points = this.cluster.names.map((_, node) =>
      this.isEarth ? this.projectCoordinates(...this.#getCoordinates(node)) : this.#projectOnGrid(node));
  }

  projectCoordinates(longitude, latitude) {
    return this.#convertToPixels((longitude + 180) / 360, (90 - latitude) / 180);
  }

  /** Returns the link between two nodes as one segment, or as two if it crosses the edge of the map. */
  getSegments(a, b) {
    const [[x1, y1], [x2, y2]] = [this.points[a], this.points[b]];
    const shift = this.width * Math.round((x2 - x1) / this.width);
    return shift ? [[x1, y1, x2 - shift, y2], [x1 + shift, y1, x2, y2]] : [[x1, y1, x2, y2]];
  }

  zoomAt([x, y], factor) {
    const zoom = Math.min(MAX_ZOOM, Math.max(1, this.zoom * factor));
    const growth = zoom / this.zoom - 1;
    this.zoom = zoom;
    this.panBy((this.offset[0] - x) * growth, (this.offset[1] - y) * growth);
  }

  panBy(deltaX, deltaY) {
    const clampOffset = (offset, length) => Math.min(0, Math.max(length * (1 - this.zoom), offset));
    this.offset = [
      clampOffset(this.offset[0] + deltaX, this.canvas.clientWidth),
      clampOffset(this.offset[1] + deltaY, this.canvas.clientHeight),
    ];
  }

  #getCoordinates(node) {
    const { state } = this.cluster;
    if (this.cluster.isSatellite(node)) return [state.longitudes[node], state.latitudes[node]];
    const station = this.cluster.getStation(node);
    return [((station.longitude_deg + 180) % 360) - 180, station.latitude_deg];
  }

  #projectOnGrid(node) {
    const { layout, satelliteCount } = this.cluster;
    if (!this.cluster.isSatellite(node)) {
      return this.#convertToPixels((node - satelliteCount + 0.5) / layout.stations.length, 1 - STATION_ROW_HEIGHT * 0.7);
    }
    const [plane, slot] = [Math.floor(node / layout.slot_count), node % layout.slot_count];
    const verticalShare = ((plane + 0.5) / layout.plane_count) * (1 - STATION_ROW_HEIGHT);
    return this.#convertToPixels((slot + 0.5) / layout.slot_count, verticalShare);
  }

  #convertToPixels(horizontalShare, verticalShare) {
    return [this.offset[0] + horizontalShare * this.width, this.offset[1] + verticalShare * this.height];
  }
}
