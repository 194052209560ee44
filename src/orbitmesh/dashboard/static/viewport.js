// Projects nodes to pixels, with zoom and pan. Both projections wrap around horizontally.

const MAX_ZOOM = 12;
const STATION_ROW_HEIGHT = 0.07;
const ARC_STEP_DEG = 10;
const DEGREE = Math.PI / 180;

function convertToVector(longitude, latitude) {
  const radius = Math.cos(latitude * DEGREE);
  return [radius * Math.cos(longitude * DEGREE), radius * Math.sin(longitude * DEGREE), Math.sin(latitude * DEGREE)];
}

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

  get center() {
    return [this.canvas.clientWidth / 2, this.canvas.clientHeight / 2];
  }

  updatePoints() {
    this.panBy(0, 0); // A resize changes the limits of the offset.
    this.width = this.canvas.clientWidth * this.zoom;
    this.height = this.canvas.clientHeight * this.zoom;
    this.points = Array.from({ length: this.cluster.drawnNodeCount }, (_, node) =>
      this.isEarth ? this.projectCoordinates(...this.#getCoordinates(node)) : this.#projectOnGrid(node));
  }

  projectCoordinates(longitude, latitude) {
    return this.#convertToPixels((longitude + 180) / 360, (90 - latitude) / 180);
  }

  /** Returns the copy of point, shifted by whole map widths, that is nearest to origin. */
  unwrapPoint([x, y], [originX]) {
    return [x - this.width * Math.round((x - originX) / this.width), y];
  }

  /** Returns the [x1, y1, x2, y2] segments of the link between two nodes, on both sides of the map's edge. */
  getSegments(a, b) {
    const path = [this.points[a], ...this.#getArcPoints(a, b), this.points[b]];
    return path.slice(1).flatMap((end, index) => {
      const [start, nearestEnd] = [path[index], this.unwrapPoint(end, path[index])];
      const segment = [...start, ...nearestEnd];
      return nearestEnd[0] === end[0] ? [segment] : [segment, [...this.unwrapPoint(start, end), ...end]];
    });
  }

  /** As getSegments, but the grid omits ground links, which would cross all of it. */
  getLinkSegments(a, b) {
    return this.isEarth || this.cluster.isSatellite(Math.max(a, b)) ? this.getSegments(a, b) : [];
  }

  centerNode(node) {
    const point = this.points[node] ?? this.center;
    this.panBy(this.center[0] - point[0], this.center[1] - point[1]);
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

  /** Returns the inner points of the great circle from a to b, which bends visibly near the poles. */
  #getArcPoints(a, b) {
    const span = Math.abs(this.unwrapPoint(this.points[b], this.points[a])[0] - this.points[a][0]) / this.width;
    const segmentCount = Math.ceil((span * 360) / ARC_STEP_DEG);
    if (!this.isEarth || segmentCount < 2) return [];
    const [start, end] = [a, b].map((node) => convertToVector(...this.#getCoordinates(node)));
    return Array.from({ length: segmentCount - 1 }, (_, index) => {
      const [x, y, z] = start.map((value, axis) => value + ((end[axis] - value) * (index + 1)) / segmentCount);
      return this.projectCoordinates(Math.atan2(y, x) / DEGREE, Math.atan2(z, Math.hypot(x, y)) / DEGREE);
    });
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
    const [plane, slot] = layout.coordinates[node];
    const verticalShare = ((plane + 0.5) / layout.plane_count) * (1 - STATION_ROW_HEIGHT);
    return this.#convertToPixels((slot + 0.5) / layout.slot_count, verticalShare);
  }

  #convertToPixels(horizontalShare, verticalShare) {
    return [this.offset[0] + horizontalShare * this.width, this.offset[1] + verticalShare * this.height];
  }
}
