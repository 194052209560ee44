// The state of the service, the figures in the header, and the list of migrations.

import { createElement, createRow, formatCount, formatMegabytes, formatMilliseconds, getElement, updateChildren } from "./dom.js";

const MAX_LISTED_NODE_COUNT = 3;
/** In its other phases, a satellite lacks the weights to compute. */
const SERVING_PHASES = [undefined, "emptying", "draining"];
const LEVEL_TITLES = { serving: "Serving", degraded: "Degraded", down: "Not serving", unknown: "State unknown" };

function renderBanner(level, details) {
  document.body.dataset.level = level;
  const spans = details.map((text) => createElement("span", {}, text));
  updateChildren(getElement("service-state"), [createElement("strong", {}, LEVEL_TITLES[level]), ...spans]);
}

function describeDrains(cluster) {
  const { drained_nodes: nodes, draining_stream_count: streamCount } = cluster.state;
  if (!nodes.length) return [];
  const names = nodes.length > MAX_LISTED_NODE_COUNT ? formatCount(nodes.length, "node") : cluster.joinLabels(nodes);
  return [streamCount ? `draining ${names}: ${formatCount(streamCount, "stream")} left` : `drained: ${names}`];
}

function describeRollout({ hasBands, state: { deployment } }) {
  if (!deployment) return [];
  const { state, model, switched_lane_count: switchedCount, pending_lane_count: pendingCount } = deployment;
  const lanes = formatCount(deployment.lane_count, hasBands ? "band" : "lane");
  const progress = state !== "running" && pendingCount
    ? `rollout of ${model} ${state === "failed" ? "failed" : "is being cancelled"}: ` +
      `${pendingCount} of ${lanes} must still return to ${deployment.previous_model}`
    : `rollout ${state}: ${model} is on ${switchedCount} of ${lanes}`;
  return [[progress, deployment.waiting_reason, deployment.error].filter(Boolean).join("; ")];
}

export function renderServiceState(cluster) {
  const { layout, state: { service } } = cluster;
  const summary = `${service.serving_station_count} of ${layout.stations.length} stations can serve`;
  renderBanner(service.level, [...service.causes, summary, ...describeDrains(cluster), ...describeRollout(cluster)]);
}

export function renderConnectionError(message) {
  renderBanner("unknown", [message, "The figures are stale."]);
}

export function renderFigures({ layout, state, lanes, satelliteCount, hasBands }) {
  const { traffic, links } = state;
  const servingCount = state.problems.slice(0, satelliteCount)
    .filter((problem, node) => !problem && SERVING_PHASES.includes(state.phases[node])).length;
  const figures = {
    "ITL p50": formatMilliseconds(traffic.p50_s),
    "ITL p99": formatMilliseconds(traffic.p99_s),
    "ITL p99.9": formatMilliseconds(traffic.p999_s),
    "Tokens/s": traffic.tokens_per_s?.toFixed(1) ?? "–",
    "Lateness p99": `${state.lateness_p99_ms.toFixed(1)} ms`,
    "Streams + queued": `${traffic.running_count} + ${traffic.waiting_count}`,
    "Satellites": `${servingCount} / ${satelliteCount}`,
    "Links down": `${links.filter(([, , isUp]) => !isUp).length} / ${links.length}`,
    "Epoch": `${state.epoch}`,
  };
  updateChildren(getElement("figures"), Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
  getElement("figure-window").textContent = `ITL, tokens/s and lateness cover the last ${layout.window_s} s`;
  const replicas = state.streams.filter(({ replica }) => replica.length);
  const parts = hasBands
    ? { cell: state.cells, band: lanes, lane: state.band_lanes, pipeline: state.pipelines, replica: replicas }
    : { lane: lanes };
  const shape = Object.entries(parts).map(([noun, items]) => formatCount(items.length, noun)).join(", ");
  getElement("subtitle").textContent = [
    layout.scenario, state.placement, shape, state.leader ?? "no controller", `t = ${state.time.toFixed(0)} s`,
  ].join(" · ");
}

export function renderMigrations({ hasBands, state: { migrations, migrated_bytes: migratedBytes } }) {
  getElement("migration-summary").textContent = `${formatMegabytes(migratedBytes)} moved`;
  getElement("migrations").replaceChildren(...migrations.map((migration) => createRow(
    `${hasBands ? "band" : "lane"} ${migration.lane}, epoch ${migration.from_epoch} → ${migration.to_epoch}`,
    `${migration.phase} · ${formatMegabytes(migration.missing_bytes)} left`,
    createElement("progress", { value: 1 - migration.missing_bytes / (migration.total_bytes || 1) }),
  )));
}
