// Elements are built from text nodes only, so no string is ever interpreted as HTML.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createRow(label, detail, ...children) {
  const cells = [createElement("span", {}, label), createElement("span", { className: "muted" }, detail)];
  return createElement("li", {}, ...cells, ...children);
}

/** Replaces only the children that differ, which preserves selected text and an open menu. */
export function updateChildren(parent, children) {
  while (parent.children.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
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

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}
