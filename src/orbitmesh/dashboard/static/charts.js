// The charts of latency, expert load and satellite load.

import { COLORS, drawLabel, getLoadColor, prepareCanvas, strokeSegments } from "./canvas.js";
import { formatMilliseconds, formatPercent, getElement } from "./dom.js";

export const LATENCY_HISTORY_S = 120;
const AXIS_HEIGHT = 18;

/** Draws the axis labels, and returns the context and the rectangle that remains for the data. */
function prepareChart(id, verticalLabels, horizontalLabels) {
  const { context, width, height } = prepareCanvas(getElement(id));
  const left = Math.max(...verticalLabels.map((label) => context.measureText(label).width)) + 8;
  const [top, bottom] = [6, height - AXIS_HEIGHT];
  verticalLabels.forEach((label, index) => {
    const y = bottom - ((bottom - top) * index) / (verticalLabels.length - 1);
    drawLabel(context, label, left - 6, y, "right");
    strokeSegments(context, [[left, y, width, y]], { strokeStyle: COLORS.border });
  });
  drawLabel(context, horizontalLabels[0], left, height - 6, "left");
  drawLabel(context, horizontalLabels[1], width, height - 6, "right");
  return { context, left, bottom, width: width - left, height: bottom - top };
}

export function drawLatencyChart(history) {
  const maxLatency = Math.ceil(Math.max(0.1, ...history.map((sample) => sample.p99_s)) * 1.15 * 10) / 10;
  const labels = [0, maxLatency / 2, maxLatency].map(formatMilliseconds);
  const { context, left, bottom, width, height } = prepareChart("latency-chart", labels, [`−${LATENCY_HISTORY_S} s`, "now"]);
  const endTime = history.at(-1).time;
  for (const [key, strokeStyle] of [["p50_s", COLORS.attention], ["p99_s", COLORS.route]]) {
    const getPoint = (sample) => [
      left + width * (1 - (endTime - sample.time) / LATENCY_HISTORY_S),
      bottom - (height * sample[key]) / maxLatency,
    ];
    const pairs = history.slice(1).flatMap((sample, index) => (sample.isAfterGap ? [] : [[history[index], sample]]));
    const segments = pairs.filter((pair) => pair.every((sample) => sample[key] !== null)).map((pair) => pair.flatMap(getPoint));
    strokeSegments(context, segments, { strokeStyle, lineWidth: 2, lineCap: "round" });
  }
}

/** activations is indexed [layer][expert]. */
export function drawExpertChart(activations) {
  if (!activations.length) {
    prepareCanvas(getElement("expert-chart"));
    getElement("expert-summary").textContent = "no controller";
    return;
  }
  const shares = activations.map((counts) => {
    const total = counts.reduce((sum, count) => sum + count) || 1;
    return counts.map((count) => count / total);
  });
  const maxShare = Math.max(...shares.flat());
  const [layerCount, expertCount] = [shares.length, shares[0].length];
  const { context, left, bottom, width, height } = prepareChart(
    "expert-chart", ["expert 0", `${expertCount - 1}`], ["layer 0", `${layerCount - 1}`]);
  const [cellWidth, cellHeight] = [width / layerCount, height / expertCount];
  shares.forEach((layerShares, layer) => layerShares.forEach((share, expert) => {
    context.fillStyle = getLoadColor(share / (maxShare || 1));
    context.fillRect(left + layer * cellWidth, bottom - (expert + 1) * cellHeight, cellWidth - 1, cellHeight - 1);
  }));
  getElement("expert-summary").textContent = `busiest ${formatPercent(maxShare)} of its layer`;
}

export function drawLoadChart(utilizations) {
  const sorted = utilizations.toSorted((a, b) => b - a);
  const { context, left, bottom, width, height } = prepareChart("load-chart", ["0%", "50%", "100%"], ["max", "min"]);
  for (let x = 0; x < width; x += 1) {
    const utilization = sorted[Math.floor((x / width) * sorted.length)];
    context.fillStyle = getLoadColor(utilization);
    context.fillRect(Math.round(left) + x, bottom, 1, -height * utilization);
  }
  getElement("load-summary").textContent =
    `max ${formatPercent(sorted[0])} · median ${formatPercent(sorted[sorted.length >> 1])}`;
}
