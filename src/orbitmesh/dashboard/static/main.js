// Connects the components, and polls the admin API while the page is visible.

import { LATENCY_HISTORY_S, drawExpertChart, drawLatencyChart, drawLoadChart } from "./charts.js";
import { ChatBox } from "./chat.js";
import { Cluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { FaultForm } from "./fault_form.js";
import { fetchJson } from "./http.js";
import { drawMap } from "./map.js";
import { attachMapInput } from "./map_input.js";
import { RouteView } from "./route.js";
import { renderFaults, renderFigures, renderMigrations } from "./summary.js";
import { Viewport } from "./viewport.js";

const POLL_INTERVAL_MS = 2000;

const [layout, land] = await Promise.all(["/dashboard/layout", "/dashboard/static/land.json"].map(fetchJson));
const cluster = new Cluster(layout);
const viewport = new Viewport(cluster, getElement("map"));
const routeView = new RouteView(cluster, viewport);
const faultForm = new FaultForm(cluster, requestRedraw);
let latencyHistory = [];
let redrawFrame = 0;

function requestRedraw() {
  cancelAnimationFrame(redrawFrame);
  if (!cluster.state) return;
  redrawFrame = requestAnimationFrame(() => {
    viewport.updatePoints();
    drawMap(cluster, viewport, land.polygons, faultForm.getSelectedNodes());
    routeView.drawViews();
    drawLatencyChart(latencyHistory);
    drawExpertChart(cluster.state.activations);
    drawLoadChart(cluster.state.utilizations);
  });
}

async function refreshCluster() {
  [cluster.state, cluster.lanes] = await Promise.all(["/dashboard/state", "/dashboard/lanes"].map(fetchJson));
  const { time, traffic } = cluster.state;
  latencyHistory = latencyHistory.filter((sample) => sample.time <= time && time - sample.time <= LATENCY_HISTORY_S);
  latencyHistory.push({ time, ...traffic });
  renderFigures(cluster);
  renderFaults(cluster.state);
  renderMigrations(cluster.state);
  requestRedraw();
}

async function pollCluster() {
  try {
    if (!document.hidden) await refreshCluster();
    getElement("connection-error").textContent = "";
  } catch (error) {
    getElement("connection-error").textContent = `The figures are stale: ${error.message}`;
  }
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

new ChatBox(layout.stations, (chunk) => routeView.showToken(chunk));
attachMapInput(cluster, viewport, requestRedraw, (node, neighbor) => faultForm.selectNodes(node, neighbor));
new ResizeObserver(requestRedraw).observe(viewport.canvas);
pollCluster();
