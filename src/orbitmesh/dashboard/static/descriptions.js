// The text that describes nodes, links and streams.

import { formatCount, formatPercent } from "./dom.js";

const MAX_LISTED_SATELLITE_COUNT = 3;

export function listStreams(cluster, node) {
  return cluster.state.streams.filter((stream) => stream.station === node || stream.satellites.includes(node));
}

export function describeNode(cluster, node) {
  const { state } = cluster;
  const parts = [cluster.labels[node], state.problems[node] ?? state.phases[node] ?? "running"];
  if (state.drained_nodes.includes(node) && !state.problems[node]) parts.push("drained");
  if (cluster.isSatellite(node)) parts.push(`${formatPercent(state.utilizations[node])} busy`);
  if (cluster.names[node] === state.leader) parts.push("leader");
  for (const { lane, epoch, stages, layers } of cluster.lanes) {
    const stage = stages.findIndex((members) => members.includes(node));
    const position = cluster.hasBands ? `band ${lane}, ring ${stage}` : `lane ${lane}, stage ${stage}`;
    if (stage >= 0) parts.push(`${position}, epoch ${epoch}`, layers[stage]);
  }
  const group = state.band_lanes.flat().find((members) => members.includes(node));
  if (group) parts.push(`decodes with ${cluster.joinLabels(group.filter((member) => member !== node))}`);
  state.pipelines.forEach((stops, pipeline) => {
    if (stops.includes(node)) parts.push(`stop ${stops.indexOf(node)} of pipeline ${pipeline}`);
  });
  state.cells.forEach((cell, index) => {
    if (cell.schedulers.includes(cluster.names[node])) parts.push(`schedules cell ${index}`);
    if (state.cells.length > 1 && cluster.listCellRings(cell).flat().includes(node)) parts.push(`cell ${index}`);
  });
  if (node < cluster.drawnNodeCount) parts.push(formatCount(listStreams(cluster, node).length, "stream"));
  const replicaCount = state.streams.filter(({ replica }) => replica.flat().includes(node)).length;
  if (replicaCount) parts.push(formatCount(replicaCount, "replica"));
  return parts.join(" · ");
}

/** Describes a node, or its link to neighbor. */
export function describeTarget(cluster, [node, neighbor]) {
  if (neighbor === undefined) return describeNode(cluster, node);
  const isUp = new Map(cluster.getLinks(node)).get(neighbor);
  const linkState = isUp === undefined ? "not scheduled" : isUp ? "up" : "down";
  return `link ${cluster.labels[node]} – ${cluster.labels[neighbor]} · ${linkState}`;
}

export function describeStream(cluster, stream) {
  const replica = stream.replica.length ? `, replica on ${cluster.joinLabels(stream.replica.flat())}` : "";
  return `${stream.id} at ${cluster.labels[stream.station]}: ${stream.state}, ${formatCount(stream.token_count, "token")}${replica}`;
}

/** Compares a stream's status before a fault with that after it, which is null if no station reports the stream. */
export function describeOutcome(cluster, before, after) {
  if (!after) return "is at no running station; its client can resume it";
  if (after.state === "finished") return "finished";
  if (after.state === "stopped") return `stopped after ${formatCount(after.token_count, "token")}`;
  const parts = [];
  if (after.station !== before.station) parts.push(`resumed at ${cluster.labels[after.station]}`);
  const added = after.satellites.filter((node) => !before.satellites.includes(node));
  if (added.length > MAX_LISTED_SATELLITE_COUNT) parts.push(`moved to ${added.length} other satellites`);
  else if (added.length) parts.push(`moved to ${cluster.joinLabels(added)}`);
  const tokenCount = after.token_count - before.token_count;
  parts.push(after.state === "decoding" && tokenCount > 0 ? formatCount(tokenCount, "more token") : "waits for a token");
  // A station does not know the gap that precedes a resume.
  if (after.station === before.station && after.longest_gap_s) parts.push(`longest gap ${after.longest_gap_s.toFixed(1)} s`);
  return parts.join(", ");
}
