// Making elements and words. Text only ever goes in as text: tenants write some of it.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const byId = (id) => document.getElementById(id);
export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const whole = (number) => Math.round(number).toLocaleString("en");
export const counted = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);

export function duration(ms) {
  if (ms === null) return "–";
  if (ms >= 1000) return `${(ms / 1000).toFixed(1)} s`;
  return `${ms < 9.95 && ms >= 0.05 ? ms.toFixed(1) : Math.round(ms)} ms`;
}

export const pathThrough = (points) =>
  "M" + points.map(([x, y]) => `${x.toFixed(1)} ${y.toFixed(1)}`).join("L");

// The same path, closed down to the height `floor`.
export const areaUnder = (points, floor) =>
  pathThrough([[points[0][0], floor], ...points, [points.at(-1)[0], floor]]);
