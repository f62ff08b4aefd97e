// The two charts, and the making of elements. Names come from other machines, so nothing is ever parsed as HTML.
"use strict";

const PARTS = ["compute", "stragglers", "exchange", "ledger", "void"];
const PLOT = { left: 36, right: 556, top: 8, bottom: 130 };

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
const millis = (value) => number(value, value < 10 ? 1 : 0);
const total = (parts) => PARTS.reduce((sum, part) => sum + parts[part], 0);
const height = (share) => PLOT.bottom - Math.min(share, 1) * (PLOT.bottom - PLOT.top);

function axes(label, from, to) {
  const rule = (share) => [
    svg("line", { x1: PLOT.left, x2: PLOT.right, y1: height(share), y2: height(share) }),
    svg("text", { x: PLOT.left - 5, y: height(share) + 4, "text-anchor": "end" }, label(share)),
  ];
  return [
    ...[0, 0.5, 1].flatMap(rule),
    svg("text", { x: PLOT.left, y: 145 }, from),
    svg("text", { x: PLOT.right, y: 145, "text-anchor": "end" }, to),
  ];
}

function goodputChart(history, everyMs) {
  const points = history.slice(Math.max(history.findIndex((value) => value !== null), 0));
  const gap = (PLOT.right - PLOT.left) / Math.max(points.length - 1, 1);
  const piece = (value, index) =>
    value === null ? "" : `${points[index - 1] == null ? "M" : "L"}${PLOT.left + index * gap} ${height(value)}`;
  const since = `${number(((points.length - 1) * everyMs) / 1000)} s ago`;
  return [...axes((share) => number(share, 1), since, "now"), svg("path", { d: points.map(piece).join("") })];
}

function stepChart(steps) {
  if (!steps.length) return [];
  // One long stall must not flatten every other bar, so it is cut off. Its tooltip has the figure.
  const totals = steps.map(([, parts]) => total(parts)).sort((a, b) => a - b);
  const tallest = Math.max(Math.min(totals.at(-1), 3 * totals[totals.length >> 1]), 1);
  const unit = 10 ** Math.floor(Math.log10(tallest / 2));
  const scale = 2 * unit * Math.ceil(tallest / 2 / unit);
  const width = (PLOT.right - PLOT.left) / Math.max(steps.length, 40);
  const bar = ([step, parts], index) => {
    let below = 0;
    const block = (part) => {
      const [bottom, top] = [height(below / scale), height((below += parts[part]) / scale)];
      const place = { x: PLOT.left + index * width, y: top, width: width * 0.85, height: bottom - top };
      return svg("rect", { ...place, style: `fill: var(--${part})` });
    };
    const about = `step ${step}: ${PARTS.map((part) => `${millis(parts[part])} ${part}`).join(", ")}`;
    return svg("g", {}, svg("title", {}, about), ...PARTS.map(block));
  };
  const label = (share) => number(share * scale, scale < 2 ? 1 : 0);
  return [...axes(label, `step ${number(steps[0][0])}`, steps.length < 40 ? "" : number(steps.at(-1)[0])), ...steps.map(bar)];
}

// JSON has null for NaN and infinity.
const brief = (value, digits) => (value === null ? "not finite" : value.toPrecision(digits));

function scalarChart(points) {
  const values = points.map(([, value]) => value).filter((value) => value !== null);
  if (!values.length) return [];
  const [least, most, first, last] = [Math.min(...values), Math.max(...values), points[0][0], points.at(-1)[0]];
  const across = (step) => PLOT.left + ((step - first) / (last - first || 1)) * (PLOT.right - PLOT.left);
  const up = (value) => height(most > least ? (value - least) / (most - least) : 0.5);
  // The line of no length makes a dot of a point that has no neighbour.
  const piece = ([step, value], index) =>
    value === null ? "" : `${points[index - 1]?.[1] == null ? "M" : "L"}${across(step)} ${up(value)}h0`;
  const label = (share) => brief(least + share * (most - least), 3);
  return [...axes(label, `step ${number(first)}`, number(last)), svg("path", { d: points.map(piece).join("") })];
}
