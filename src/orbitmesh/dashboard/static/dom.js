// Elements are built from text nodes only, so no string is ever interpreted as HTML.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function formatPercent(share) {
  return `${Math.round(share * 100)}%`;
}

export function formatMilliseconds(seconds) {
  return seconds === null ? "–" : `${Math.round(seconds * 1000).toLocaleString("en")} ms`;
}

export function formatMegabytes(byteCount) {
  return `${Math.round(byteCount / 1e6).toLocaleString("en")} MB`;
}
