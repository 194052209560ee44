// Draws the constellation. It is redrawn only when the data or the viewport changes.

import { COLORS, drawLabel, fillCircle, getLoadColor, prepareCanvas, strokeSegments } from "./canvas.js";
import { drawOverlay } from "./overlays.js";

const LABEL_HEIGHT = 13;

export function drawMap(cluster, viewport, landPolygons, selectedNodes) {
  const { context } = prepareCanvas(viewport.canvas);
  if (viewport.isEarth) drawLand(context, viewport, landPolygons);
  drawOverlay(context, cluster, viewport, selectedNodes);
  drawLinks(context, cluster, viewport);
  drawSelection(context, cluster, viewport, selectedNodes);
  drawNodes(context, cluster, viewport);
  drawStationLabels(context, cluster, viewport);
}

/** Draws an outline, inside which a link keeps the color of its state. */
function drawSelection(context, cluster, viewport, [node, neighbor]) {
  if (neighbor !== undefined) {
    const isDown = new Map(cluster.getLinks(node)).get(neighbor) === false;
    for (const [strokeStyle, lineWidth] of [[COLORS.text, 11], [COLORS.ocean, 8], [isDown ? COLORS.failed : COLORS.link, 5]]) {
      strokeSegments(context, viewport.getSegments(node, neighbor), { strokeStyle, lineWidth, lineCap: "round" });
    }
  } else if (viewport.points[node]) {
    const [x, y] = viewport.points[node];
    Object.assign(context, { strokeStyle: COLORS.text, lineWidth: 2 }).strokeRect(x - 9, y - 9, 18, 18);
  }
}

function drawLand(context, viewport, polygons) {
  context.fillStyle = COLORS.land;
  context.beginPath();
  for (const shift of [-360, 0, 360]) {
    for (const polygon of polygons) {
      context.moveTo(...viewport.projectCoordinates(polygon[0] + shift, polygon[1]));
      for (let index = 2; index < polygon.length; index += 2) {
        context.lineTo(...viewport.projectCoordinates(polygon[index] + shift, polygon[index + 1]));
      }
    }
  }
  context.fill("evenodd");
}

function drawLinks(context, cluster, viewport) {
  const [satelliteLinks, groundLinks, failedLinks] = [[], [], []];
  for (const [a, b, isUp] of cluster.state.links) {
    const isGround = !cluster.isSatellite(Math.max(a, b));
    (isUp ? (isGround ? groundLinks : satelliteLinks) : failedLinks).push(...viewport.getLinkSegments(a, b));
  }
  strokeSegments(context, satelliteLinks, { strokeStyle: COLORS.link, globalAlpha: 0.28 });
  strokeSegments(context, groundLinks, { strokeStyle: COLORS.station, globalAlpha: 0.7 });
  strokeSegments(context, failedLinks, { strokeStyle: COLORS.failed, globalAlpha: 0.85, lineWidth: 1.4 });
}

function drawNodes(context, cluster, viewport) {
  const { problems, utilizations } = cluster.state;
  const radius = Math.min(5, Math.max(1.5, viewport.width / Math.sqrt(cluster.satelliteCount) / 16));
  for (const node of [...cluster.state.drained_nodes, ...Object.keys(cluster.state.phases).map(Number)]) {
    const innerRadius = cluster.isSatellite(node) ? radius + 2 : 7;
    fillCircle(context, viewport.points[node], innerRadius + 2, COLORS.drained);
    fillCircle(context, viewport.points[node], innerRadius, COLORS.ocean);
  }
  viewport.points.forEach((point, node) => {
    const [x, y] = point;
    if (cluster.isSatellite(node)) {
      fillCircle(context, point, radius, getLoadColor(utilizations[node]));
    } else {
      fillCircle(context, point, 7, COLORS.ocean);
      fillCircle(context, point, 5, COLORS.station);
    }
    if (problems[node]) {
      const cross = [[x - 6, y - 6, x + 6, y + 6], [x - 6, y + 6, x + 6, y - 6]];
      strokeSegments(context, cross, { strokeStyle: COLORS.failed, lineWidth: 3 });
    }
  });
}

/** Draws each label below its station, or else above it. Omits one that would overlap another in both positions. */
function drawStationLabels(context, cluster, viewport) {
  const { clientWidth, clientHeight } = viewport.canvas;
  const drawnLabels = [];
  Object.assign(context, { textAlign: "center", strokeStyle: COLORS.ocean, lineWidth: 4 });
  viewport.points.forEach(([stationX, stationY], node) => {
    if (cluster.isSatellite(node) || stationX < 0 || stationX > clientWidth) return;
    const halfWidth = context.measureText(cluster.labels[node]).width / 2 + 2;
    const x = Math.min(Math.max(stationX, halfWidth), clientWidth - halfWidth);
    const isFree = (y) => y > LABEL_HEIGHT / 2 && y < clientHeight - LABEL_HEIGHT / 2 && drawnLabels.every((other) =>
      Math.abs(other.x - x) >= other.halfWidth + halfWidth || Math.abs(other.y - y) >= LABEL_HEIGHT);
    const y = [stationY + LABEL_HEIGHT, stationY - LABEL_HEIGHT].find(isFree);
    if (y === undefined) return;
    drawnLabels.push({ x, y, halfWidth });
    context.strokeText(cluster.labels[node], x, y);
    drawLabel(context, cluster.labels[node], x, y, "center", COLORS.station);
  });
}
