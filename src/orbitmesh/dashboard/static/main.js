// Connects the components, and polls the admin API while the page is visible.

import { LATENCY_HISTORY_S, drawExpertChart, drawLatencyChart, drawLoadChart } from "./charts.js";
import { ChatBox } from "./chat.js";
import { Cluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { FaultPanel } from "./faults.js";
import { fetchJson } from "./http.js";
import { drawMap } from "./map.js";
import { attachMapInput } from "./map_input.js";
import { RouteView } from "./route.js";
import { Selection } from "./selection.js";
import { renderConnectionError, renderFigures, renderMigrations, renderServiceState } from "./summary.js";
import { Viewport } from "./viewport.js";

const POLL_INTERVAL_MS = 2000;

let latencyHistory = [];
/** Whether a poll was skipped or has failed since the last sample. */
let hasMissedPoll = false;
let redrawFrame = 0;

const waitForNextPoll = () => new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));

/** Retries until the page is visible and all requests succeed. */
async function fetchResources(...names) {
  for (; ; await waitForNextPoll()) {
    try {
      if (!document.hidden) return await Promise.all(names.map((name) => fetchJson(`/dashboard/${name}`)));
      renderConnectionError("The page does not poll while it is hidden.");
    } catch (error) {
      renderConnectionError(`The request to the admin API failed: ${error.message}. Retrying.`);
    }
    hasMissedPoll = true;
  }
}

function requestRedraw() {
  cancelAnimationFrame(redrawFrame);
  viewport.updatePoints();
  redrawFrame = requestAnimationFrame(() => {
    drawMap(cluster, viewport, land.polygons, selection.nodes);
    routeView.drawViews();
    drawLatencyChart(latencyHistory);
    drawExpertChart(cluster.state.activations);
    drawLoadChart(cluster.state.utilizations);
  });
}

function renderState() {
  const { time, traffic } = cluster.state;
  latencyHistory = latencyHistory.filter((sample) => sample.time < time && time - sample.time <= LATENCY_HISTORY_S);
  latencyHistory.push({ time, ...traffic, isAfterGap: hasMissedPoll });
  hasMissedPoll = false;
  renderServiceState(cluster);
  renderFigures(cluster);
  renderMigrations(cluster);
  selection.renderDetails();
  faultPanel.renderFaults();
  requestRedraw();
}

const [layout, land, ...initialData] = await fetchResources("layout", "static/land.json", "state", "lanes");
const cluster = new Cluster(layout);
[cluster.state, cluster.lanes] = initialData;
const viewport = new Viewport(cluster, getElement("map"));
const routeView = new RouteView(cluster, viewport);
const chatBox = new ChatBox(cluster, (token) => routeView.showToken(token));
const selection = new Selection(cluster, viewport, () => {
  faultPanel.updateButtons();
  requestRedraw();
});
const faultPanel = new FaultPanel(cluster, selection, () => chatBox.streamId);
attachMapInput(cluster, viewport, requestRedraw, (nodes) => selection.selectNodes(nodes));
getElement("overlay").addEventListener("change", requestRedraw);
const resizeObserver = new ResizeObserver(requestRedraw);
for (const canvas of document.querySelectorAll("canvas")) resizeObserver.observe(canvas);

for (let [state, lanes] = initialData; state.instance_id === layout.instance_id; ) {
  Object.assign(cluster, { state, lanes });
  renderState();
  await waitForNextPoll();
  [state, lanes] = await fetchResources("state", "lanes");
}
location.reload(); // Another launcher has the port now, and its node ids may differ.
