// Building blocks for the page. Text from nodes is only ever set as text.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    // The content security policy allows styles through the object model only.
    if (name === "style") Object.assign(element.style, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const unique = (items) => [...new Set(items)];

export const count = (n) =>
  n >= 10000 ? `${+(n / 1000).toFixed(1)}k` : Math.round(n).toLocaleString("en");

export function duration(nanoseconds) {
  const ms = nanoseconds / 1e6;
  if (ms >= 1000) return `${+(ms / 1000).toFixed(1)} s`;
  return `${+ms.toFixed(ms < 10 ? 1 : 0)} ms`;
}
