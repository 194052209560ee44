// Input on the map: hover for details, click to select, and pan and zoom by mouse, touch or keyboard.

import { describeTarget } from "./descriptions.js";
import { getElement } from "./dom.js";

const NODE_HIT_RADIUS = 12;
const LINK_HIT_RADIUS = 4;
const CLICK_TOLERANCE = 6;
const ZOOM_STEP = 1.5;
const PAN_STEP = 60;

export function attachMapInput(cluster, viewport, handleViewChange, handleSelection) {
  const { canvas } = viewport;
  const tooltip = getElement("tooltip");
  /** The position of each pressed pointer, by its id. */
  const pointers = new Map();
  let dragDistance = 0;
  const getPoint = (event) => [event.offsetX, event.offsetY];

  canvas.addEventListener("pointerdown", (event) => {
    if (event.button !== 0) return;
    dragDistance = pointers.size ? Infinity : 0;
    pointers.set(event.pointerId, getPoint(event));
    canvas.setPointerCapture(event.pointerId);
  });
  canvas.addEventListener("lostpointercapture", (event) => pointers.delete(event.pointerId));
  canvas.addEventListener("pointerleave", () => (tooltip.hidden = true));
  canvas.addEventListener("pointermove", (event) => {
    const [previous, point] = [pointers.get(event.pointerId), getPoint(event)];
    if (!previous) {
      const nodes = findTarget(cluster, viewport, point);
      tooltip.hidden = !nodes.length;
      if (nodes.length) tooltip.textContent = describeTarget(cluster, nodes);
      return;
    }
    const anchor = [...pointers.values()].find((other) => other !== previous);
    if (anchor) viewport.zoomAt(anchor, (getDistance(point, anchor) || 1) / (getDistance(previous, anchor) || 1));
    else viewport.panBy(point[0] - previous[0], point[1] - previous[1]);
    dragDistance += getDistance(point, previous);
    pointers.set(event.pointerId, point);
    handleViewChange();
  });
  canvas.addEventListener("click", (event) => {
    if (dragDistance < CLICK_TOLERANCE) handleSelection(findTarget(cluster, viewport, getPoint(event)));
  });
  canvas.addEventListener("wheel", (event) => {
    event.preventDefault();
    viewport.zoomAt(getPoint(event), Math.exp(-event.deltaY / 400));
    handleViewChange();
  }, { passive: false });
  getElement("projection").addEventListener("change", (event) => {
    viewport.isEarth = event.target.value === "earth";
    handleViewChange();
  });
  attachKeys(viewport, handleViewChange);
}

/** Each zoom button has the key with the same effect as its value. */
function attachKeys(viewport, handleViewChange) {
  const actions = new Map(Object.entries({
    "+": () => viewport.zoomAt(viewport.center, ZOOM_STEP),
    "=": () => viewport.zoomAt(viewport.center, ZOOM_STEP),
    "-": () => viewport.zoomAt(viewport.center, 1 / ZOOM_STEP),
    "0": () => viewport.zoomAt(viewport.center, 0),
    ArrowLeft: () => viewport.panBy(PAN_STEP, 0),
    ArrowRight: () => viewport.panBy(-PAN_STEP, 0),
    ArrowUp: () => viewport.panBy(0, PAN_STEP),
    ArrowDown: () => viewport.panBy(0, -PAN_STEP),
  }));
  const runAction = (event, key) => {
    if (!actions.has(key) || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    actions.get(key)();
    handleViewChange();
  };
  viewport.canvas.addEventListener("keydown", (event) => runAction(event, event.key));
  getElement("zoom").addEventListener("click", (event) => runAction(event, event.target.value));
}

/** Returns [node], the two ends of a link with the nearer one first, or []. */
function findTarget(cluster, viewport, point) {
  const distances = viewport.points.map((nodePoint) => getDistance(nodePoint, point));
  const nodeDistance = Math.min(...distances);
  const isOnNode = nodeDistance <= NODE_HIT_RADIUS;
  const [linkDistance, link] = cluster.state.links
    .flatMap(([a, b]) => viewport.getLinkSegments(a, b).map((segment) => [getSegmentDistance(segment, point), [a, b]]))
    // The hit areas of its ends cover a short link, so the middle fifth of a link takes precedence.
    .filter(([, ends]) => !isOnNode || ends.every((node) => distances[node] < 1.5 * nodeDistance))
    .reduce((nearest, candidate) => (candidate[0] < nearest[0] ? candidate : nearest), [Infinity]);
  if (linkDistance <= LINK_HIT_RADIUS) return link.toSorted((a, b) => distances[a] - distances[b]);
  return isOnNode ? [distances.indexOf(nodeDistance)] : [];
}

function getDistance([x1, y1], [x2, y2]) {
  return Math.hypot(x2 - x1, y2 - y1);
}

function getSegmentDistance([x1, y1, x2, y2], [x, y]) {
  const [deltaX, deltaY] = [x2 - x1, y2 - y1];
  const share = Math.min(1, Math.max(0, ((x - x1) * deltaX + (y - y1) * deltaY) / (deltaX ** 2 + deltaY ** 2)));
  return getDistance([x1 + share * deltaX, y1 + share * deltaY], [x, y]);
}
