// Draws the satellites' roles below the map's links: lanes, prefill pipelines, replicas or cells.

import { COLORS, fillCircle, strokeSegments } from "./canvas.js";
import { listStreams } from "./descriptions.js";
import { getElement } from "./dom.js";

/** As a share of the map's width. A wider polygon is near a pole, where it would misrepresent its nodes. */
const MAX_POLYGON_RADIUS = 0.08;
const BAND_OVERLAYS = { lanes: drawBands, pipelines: drawPipelines, replicas: drawReplicas, cells: drawCells };

const getHue = (index) => 150 + ((index * 61) % 160);

const getChain = (viewport, nodes) => nodes.slice(1).flatMap((node, index) => viewport.getSegments(nodes[index], node));

/** Also shows the overlay's entries of the legend. Fixed lanes have only one overlay. */
export function drawOverlay(context, cluster, viewport, selectedNodes) {
  const select = Object.assign(getElement("overlay"), { hidden: !cluster.hasBands });
  const name = cluster.hasBands ? select.value : "fixed";
  for (const entry of document.querySelectorAll("[data-overlay]")) entry.hidden = entry.dataset.overlay !== name;
  (BAND_OVERLAYS[name] ?? drawLanes)(context, cluster, viewport, selectedNodes);
}

/** Draws each ring as a line in the color of its band, and fills the lanes that decode now. */
function drawBands(context, cluster, viewport) {
  for (const { lane, stages } of cluster.lanes) {
    const strokeStyle = `hsl(${getHue(lane)} 70% 62% / 0.35)`;
    strokeSegments(context, stages.flatMap((members) => getChain(viewport, members)), { strokeStyle, lineWidth: 3 });
  }
  for (const groups of cluster.state.band_lanes) fillGroups(context, viewport, groups, COLORS.attention);
}

/** Draws each pipeline as a line through its stops, from a dot at its entrance. */
function drawPipelines(context, cluster, viewport) {
  cluster.state.pipelines.forEach((stops, index) => {
    const strokeStyle = `hsl(${getHue(index)} 80% 66%)`;
    strokeSegments(context, getChain(viewport, stops), { strokeStyle, lineWidth: 2.5 });
    fillCircle(context, viewport.points[stops[0]], 8, strokeStyle);
  });
}

/** Fills the replicas, and connects each to its lane. A selected node limits that to its streams. */
function drawReplicas(context, cluster, viewport, [node]) {
  const { streams } = cluster.state;
  const selected = new Set(node === undefined ? streams : listStreams(cluster, node));
  for (const stream of streams.filter((item) => selected.has(item) || item.replica.flat().includes(node))) {
    const { satellites, replica } = stream;
    fillGroups(context, viewport, replica, COLORS.expert);
    if (!satellites.length || !replica.length) continue;
    const style = { strokeStyle: COLORS.attention, globalAlpha: node === undefined ? 0.3 : 1, lineWidth: 1.5 };
    strokeSegments(context, viewport.getSegments(satellites[0], replica[0][0]), style);
  }
}

/** Draws each cell's part of the rings in one color, which also surrounds the station of its scheduler. */
function drawCells(context, cluster, viewport) {
  cluster.state.cells.forEach((cell, index) => {
    const strokeStyle = `hsl(${getHue(index)} 70% 62% / 0.6)`;
    const segments = cluster.listCellRings(cell).flatMap((members) => getChain(viewport, members));
    strokeSegments(context, segments, { strokeStyle, lineWidth: 5 });
    for (const name of cell.schedulers) fillCircle(context, viewport.points[cluster.ids.get(name)], 15, strokeStyle);
  });
}

/** groups has the members in each ring of a band. */
function fillGroups(context, viewport, groups, color) {
  context.fillStyle = `rgb(from ${color} r g b / 0.4)`;
  groups.slice(1).forEach((group, ring) => fillPolygon(context, viewport, [...groups[ring], ...group]));
  strokeSegments(context, groups.flatMap((members) => getChain(viewport, members)), { strokeStyle: color, lineWidth: 3 });
}

/** Tints each ring, which is two consecutive stages, in the color of its lane. */
function drawLanes(context, cluster, viewport) {
  for (const { lane, stages } of cluster.lanes) {
    const hue = getHue(lane);
    context.fillStyle = `hsl(${hue} 70% 58% / 0.2)`;
    const segments = stages.flatMap((members, index) => {
      const nextMembers = stages[(index + 1) % stages.length];
      fillPolygon(context, viewport, [...members, ...nextMembers]);
      return viewport.getSegments(members[0], nextMembers[0]);
    });
    strokeSegments(context, segments, { strokeStyle: `hsl(${hue} 70% 62% / 0.55)`, lineWidth: 1 });
  }
}

function fillPolygon(context, viewport, nodes) {
  const points = nodes.map((node) => viewport.unwrapPoint(viewport.points[node], viewport.points[nodes[0]]));
  const [centerX, centerY] = [0, 1].map((axis) => points.reduce((sum, point) => sum + point[axis], 0) / points.length);
  if (viewport.isEarth && points.some(([x]) => Math.abs(x - centerX) > MAX_POLYGON_RADIUS * viewport.width)) return;
  const getAngle = ([x, y]) => Math.atan2(y - centerY, x - centerX);
  points.sort((a, b) => getAngle(a) - getAngle(b));
  for (const shift of [-viewport.width, 0, viewport.width]) {
    context.beginPath();
    for (const [x, y] of points) context.lineTo(x + shift, y);
    context.fill();
  }
}
