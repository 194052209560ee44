// Draws one token's trace: as an animated path on the map, and as a chart of satellites by layer.

import { COLORS, drawLabel, fillArrowhead, fillCircle, prepareCanvas, strokeSegments } from "./canvas.js";
import { getElement } from "./dom.js";

const MAX_ANIMATION_MS = 600;
const MIN_ROW_HEIGHT = 11;
const AXIS_HEIGHT = 16;

export class RouteView {
  #trace = [];
  #satellites = [];
  /** The chart does not shrink within a conversation, which would resize the map from token to token. */
  #maxRowCount = 0;
  #hops = [];
  #downlink = [];
  #startTime = 0;
  #durationMs = MAX_ANIMATION_MS;
  #frame = 0;

  constructor(cluster, viewport) {
    this.cluster = cluster;
    this.viewport = viewport;
  }

  /** Takes a chunk with the id of its station, or null to show no route. */
  showToken(token) {
    this.#trace = token?.trace.toSorted((a, b) => a.layer - b.layer) ?? [];
    const path = this.#trace.map((entry) => this.cluster.ids.get(entry.satellite));
    this.#satellites = [...new Set(path)];
    this.#maxRowCount = token ? Math.max(this.#maxRowCount, this.#satellites.length) : 0;
    getElement("route-rows").style.setProperty("--chart-height", `${this.#maxRowCount * MIN_ROW_HEIGHT + AXIS_HEIGHT}px`);
    if (!token) {
      cancelAnimationFrame(this.#frame);
      for (const id of ["route-overlay", "route-chart"]) prepareCanvas(getElement(id));
      for (const id of ["route-summary", "route-path"]) getElement(id).textContent = "";
      return;
    }
    const { sequence_number: sequenceNumber, epoch, station } = token;
    const { labels, hasBands } = this.cluster;
    this.#hops = [...new Map(this.#listHops().map((hop) => [hop.join(), hop])).values()];
    // A trace does not name the member that reports the token. In a band, it is one of the first ring.
    this.#downlink = [hasBands ? path[0] : path.at(-1), station];
    getElement("route-path").textContent =
      `${labels[path[0]]} → … → ${labels[this.#satellites.at(-1)]} → ${hasBands ? "first ring → " : ""}${labels[station]}`;
    // An animation as long as the previous gap ends at about the time when the next token arrives.
    this.#durationMs = Math.min(MAX_ANIMATION_MS, performance.now() - this.#startTime);
    this.#startTime = performance.now();
    getElement("route-summary").textContent =
      `token ${sequenceNumber} · epoch ${epoch} · ${this.#satellites.length} satellites`;
    this.drawViews();
  }

  /**
   * Returns [sender, receiver, isHandoff]. Exchanges join the members of each attention step, and a handoff
   * goes to each new satellite from the nearest of the step before.
   */
  #listHops() {
    const steps = Map.groupBy(this.#trace, ({ layer, block }) => `${layer} ${block.split("-")[0]}`);
    let senders = [];
    return [...steps].flatMap(([step, entries]) => {
      const members = [...new Set(entries.map((entry) => this.cluster.ids.get(entry.satellite)))].sort((a, b) => a - b);
      const hops = step.endsWith("attention") ? members.slice(1).map((member, index) => [members[index], member, false]) : [];
      for (const member of senders.length ? members.filter((node) => !senders.includes(node)) : []) {
        hops.push([senders.toSorted((a, b) => Math.abs(a - member) - Math.abs(b - member))[0], member, true]);
      }
      senders = members;
      return hops;
    });
  }

  drawViews() {
    if (!this.#trace.length || !this.viewport.points.length) return;
    this.#drawChart();
    this.#drawOverlay();
  }

  #drawOverlay() {
    const { context } = prepareCanvas(getElement("route-overlay"));
    const progress = (performance.now() - this.#startTime) / this.#durationMs;
    const segments = this.#hops.flatMap(([a, b]) => this.viewport.getSegments(a, b));
    const downlink = this.viewport.getSegments(...this.#downlink);
    strokeSegments(context, [...segments, ...downlink], { strokeStyle: COLORS.ocean, lineWidth: 5, globalAlpha: 0.7 });
    strokeSegments(context, segments, { strokeStyle: COLORS.route, lineWidth: 2 });
    context.setLineDash([5, 4]);
    strokeSegments(context, downlink, { strokeStyle: COLORS.route, lineWidth: 1.5 });
    for (const [a, b, isHandoff] of [...this.#hops, [...this.#downlink, true]]) {
      const path = this.viewport.getSegments(a, b);
      if (isHandoff) fillArrowhead(context, path[path.length >> 1], COLORS.route);
    }
    for (const node of [...this.#satellites, this.#downlink[1]]) fillCircle(context, this.viewport.points[node], 3.5, COLORS.route);
    cancelAnimationFrame(this.#frame);
    if (progress < 1) {
      const { satellite } = this.#trace[Math.floor(progress * this.#trace.length)];
      fillCircle(context, this.viewport.points[this.cluster.ids.get(satellite)], 7, COLORS.text);
      this.#frame = requestAnimationFrame(() => this.#drawOverlay());
    }
  }

  #drawChart() {
    const { context, width, height } = prepareCanvas(getElement("route-chart"));
    const [left, bottom] = [62, height - AXIS_HEIGHT];
    const lastLayer = this.#trace.at(-1).layer;
    const [columnWidth, rowHeight] = [(width - left) / (lastLayer + 1), bottom / this.#satellites.length];
    this.#satellites.forEach((node, row) => {
      const y = (row + 0.5) * rowHeight;
      strokeSegments(context, [[left, y, width, y]], { strokeStyle: COLORS.border });
      drawLabel(context, this.cluster.names[node], 0, y, "left");
    });
    for (const { layer, block, satellite } of this.#trace) {
      const row = this.#satellites.indexOf(this.cluster.ids.get(satellite));
      const isExpert = block.startsWith("expert");
      context.fillStyle = isExpert ? COLORS.expert : block === "head" ? COLORS.route : COLORS.attention;
      const x = left + (layer + (isExpert ? 0.5 : 0)) * columnWidth;
      context.fillRect(x, (row + 0.1) * rowHeight, Math.max(1, columnWidth / 2 - 0.7), rowHeight * 0.8);
    }
    drawLabel(context, "layer 0", left, height - 6, "left");
    drawLabel(context, "head", width, height - 6, "right");
  }
}
