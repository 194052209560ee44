// The figures in the header, and the lists of faults and migrations.

import { createElement, formatMegabytes, formatMilliseconds, getElement } from "./dom.js";

export function renderFigures({ layout, state, lanes, satelliteCount, hasBands }) {
  const { traffic, links } = state;
  const runningCount = state.states.slice(0, satelliteCount).filter((value) => value === "running").length;
  const figures = {
    "ITL p50": formatMilliseconds(traffic.p50_s),
    "ITL p99": formatMilliseconds(traffic.p99_s),
    "ITL p99.9": formatMilliseconds(traffic.p999_s),
    "Tokens/s": traffic.tokens_per_s?.toFixed(1) ?? "–",
    "Streams + queued": `${traffic.running_count} + ${traffic.waiting_count}`,
    "Satellites": `${runningCount} / ${satelliteCount}`,
    "Links down": `${links.filter(([, , isUp]) => !isUp).length} / ${links.length}`,
    "Epoch": `${state.epoch}`,
    "Lateness p99": `${state.lateness_p99_ms.toFixed(1)} ms`,
  };
  getElement("figures").replaceChildren(...Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
  getElement("ring-legend").textContent = hasBands ? "ring, by band" : "lane and its rings";
  getElement("lane-legend").hidden = !hasBands;
  const shape = hasBands ? `${lanes.length} bands, ${state.band_lanes.length} lanes` : `${lanes.length} lanes`;
  getElement("subtitle").textContent = [
    layout.scenario, state.placement, shape, state.leader ?? "no controller", `t = ${state.time.toFixed(0)} s`,
  ].join(" · ");
}

function createRow(label, detail, ...children) {
  return createElement("li", {}, createElement("span", {}, label), createElement("span", { className: "muted" }, detail), ...children);
}

export function renderFaults({ faults, time }) {
  getElement("faults").replaceChildren(...faults.map((fault) => {
    const targets = [...fault.nodes, ...fault.links.map((link) => link.join(" – "))];
    const label = `${fault.action} ${targets[0]}${targets.length > 1 ? ` and ${targets.length - 1} more` : ""}`;
    return createRow(label, fault.end_time === null ? "permanent" : `${Math.ceil(fault.end_time - time)} s left`);
  }));
}

/** The most bytes that each current migration was seen to lack, which is the full scale of its bar. */
let totalBytes = new Map();

export function renderMigrations({ migrations, migrated_bytes: migratedBytes }) {
  totalBytes = new Map(migrations.map(({ to_epoch: epoch, missing_bytes: missingBytes }) =>
    [epoch, Math.max(1, missingBytes, totalBytes.get(epoch) ?? 0)]));
  getElement("migration-summary").textContent = `${formatMegabytes(migratedBytes)} moved`;
  getElement("migrations").replaceChildren(...migrations.map((migration) => createRow(
    `lane ${migration.lane}, epoch ${migration.from_epoch} → ${migration.to_epoch}`,
    `${migration.phase} · ${formatMegabytes(migration.missing_bytes)} left`,
    createElement("progress", { value: 1 - migration.missing_bytes / totalBytes.get(migration.to_epoch) }),
  )));
}
