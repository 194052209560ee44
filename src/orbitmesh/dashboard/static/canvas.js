// Canvas setup and the colors that the stylesheet defines.

const styles = getComputedStyle(document.documentElement);
const COLOR_NAMES = "text muted border ocean land link failed drained station route attention expert".split(" ");
export const COLORS = Object.fromEntries(COLOR_NAMES.map((name) => [name, styles.getPropertyValue(`--${name}`)]));

const LOAD_GRADIENT = [[51, 80, 122], [47, 181, 200], [242, 251, 255]];

export function getLoadColor(share) {
  const position = Math.min(share, 0.999) * (LOAD_GRADIENT.length - 1);
  const [low, high] = LOAD_GRADIENT.slice(Math.floor(position));
  return `rgb(${low.map((value, channel) => Math.round(value + (high[channel] - value) * (position % 1)))})`;
}

/** Clears the canvas, and returns its context and size in CSS pixels. */
export function prepareCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  const [pixelWidth, pixelHeight] = [width, height].map((length) => Math.round(length * devicePixelRatio));
  if (canvas.width !== pixelWidth || canvas.height !== pixelHeight) {
    Object.assign(canvas, { width: pixelWidth, height: pixelHeight });
  }
  const context = canvas.getContext("2d");
  context.reset();
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, { font: "11px system-ui, sans-serif", textBaseline: "middle", lineJoin: "round" });
  return { context, width, height };
}

export function drawLabel(context, text, x, y, textAlign, fillStyle = COLORS.muted) {
  Object.assign(context, { textAlign, fillStyle });
  context.fillText(text, x, y);
}

/** Strokes [x1, y1, x2, y2] segments one by one, which rasterizes faster than one large path. */
export function strokeSegments(context, segments, style) {
  context.save();
  Object.assign(context, style);
  for (const [x1, y1, x2, y2] of segments) {
    context.beginPath();
    context.moveTo(x1, y1);
    context.lineTo(x2, y2);
    context.stroke();
  }
  context.restore();
}

export function fillCircle(context, [x, y], radius, fillStyle) {
  context.fillStyle = fillStyle;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}

/** Fills a triangle at the middle of the segment that points to its end. */
export function fillArrowhead(context, [x1, y1, x2, y2], fillStyle) {
  context.save();
  context.translate((x1 + x2) / 2, (y1 + y2) / 2);
  context.rotate(Math.atan2(y2 - y1, x2 - x1));
  Object.assign(context, { fillStyle }).fill(new Path2D("M 5 0 L -4 5 L -4 -5"));
  context.restore();
}
