// Pointer input on the map: hover for details, click to select, drag to pan and scroll to zoom.

import { formatPercent, getElement } from "./dom.js";

const NODE_HIT_RADIUS = 6;
const LINK_HIT_RADIUS = 5;
const CLICK_TOLERANCE = 4;

export function attachMapInput(cluster, viewport, handleViewChange, handleSelection) {
  const { canvas } = viewport;
  const tooltip = getElement("tooltip");
  let dragDistance = 0;
  const findTarget = (event) => findNodes(cluster, viewport, event.offsetX, event.offsetY);

  canvas.addEventListener("pointerdown", () => (dragDistance = 0));
  canvas.addEventListener("pointerleave", () => (tooltip.hidden = true));
  canvas.addEventListener("pointermove", (event) => {
    if (event.buttons) {
      dragDistance += Math.hypot(event.movementX, event.movementY);
      viewport.panBy(event.movementX, event.movementY);
      handleViewChange();
      return;
    }
    const nodes = findTarget(event);
    tooltip.hidden = !nodes;
    if (nodes) tooltip.textContent = describeTarget(cluster, nodes);
  });
  canvas.addEventListener("click", (event) => {
    const nodes = findTarget(event);
    if (nodes && dragDistance < CLICK_TOLERANCE) handleSelection(...nodes);
  });
  canvas.addEventListener("wheel", (event) => {
    event.preventDefault();
    viewport.zoomAt([event.offsetX, event.offsetY], Math.exp(-event.deltaY / 400));
    handleViewChange();
  }, { passive: false });
  getElement("projection").addEventListener("change", (event) => {
    viewport.isEarth = event.target.value === "earth";
    handleViewChange();
  });
}

/** Returns [node] or the two ends of a link under the pointer, or undefined. */
function findNodes(cluster, viewport, x, y) {
  if (!viewport.points.length) return undefined;
  const nodes = viewport.points.map(([pointX, pointY], node) => [Math.hypot(pointX - x, pointY - y), [node]]);
  const links = cluster.state.links
    .filter(([a, b]) => viewport.isEarth || cluster.isSatellite(Math.max(a, b)))
    .flatMap(([a, b]) => viewport.getSegments(a, b).map((segment) => [getDistance(segment, x, y), [a, b]]));
  return findNearest(nodes, NODE_HIT_RADIUS) ?? findNearest(links, LINK_HIT_RADIUS);
}

function findNearest(candidates, maxDistance) {
  return candidates.reduce((nearest, candidate) => (candidate[0] < nearest[0] ? candidate : nearest), [maxDistance])[1];
}

function getDistance([x1, y1, x2, y2], x, y) {
  const [deltaX, deltaY] = [x2 - x1, y2 - y1];
  const share = Math.min(1, Math.max(0, ((x - x1) * deltaX + (y - y1) * deltaY) / (deltaX ** 2 + deltaY ** 2)));
  return Math.hypot(x1 + share * deltaX - x, y1 + share * deltaY - y);
}

function describeTarget(cluster, [node, neighbor]) {
  const { names, state } = cluster;
  if (neighbor !== undefined) {
    const [, , isUp] = state.links.find(([a, b]) => a === node && b === neighbor);
    return `${names[node]} – ${names[neighbor]} · ${isUp ? "up" : "down"}`;
  }
  const lanes = cluster.lanes.flatMap(({ lane, epoch, stages }) => {
    const ring = stages.findIndex((members) => members.includes(node));
    if (ring < 0) return [];
    return `${cluster.hasBands ? `band ${lane}, ring ${ring}` : `lane ${lane}`}, epoch ${epoch}`;
  });
  const group = state.band_lanes.flat().find((members) => members.includes(node));
  if (group) lanes.push(`decodes in a group of ${group.length}`);
  const detail = cluster.isSatellite(node) ? `${formatPercent(state.utilizations[node])} busy` : cluster.getStation(node).name;
  return [names[node], state.states[node], detail, ...lanes].join(" · ");
}
