// Charts over the run's time, as SVG. Text only ever goes in as text, since labels and messages come from files.

const WIDTH = 1080, LEFT = 46, RIGHT = 10, TOP = 14, BOTTOM = 20;
const SVG_TAGS = new Set(["svg", "path", "line", "text", "circle", "title"]);

function el(tag, attributes = {}, ...children) {
  const svg = SVG_TAGS.has(tag);
  const node = svg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.flat().filter((child) => child != null && child !== false));
  return node;
}

/** Round values from 0 to at least `most`, about `count` of them. */
function ticks(most, count) {
  const rough = (most || 1) / count, power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 2.5, 5, 10].find((factor) => factor * power >= rough);
  return Array.from({ length: Math.ceil((most || 1) / step - 1e-9) + 1 }, (_, index) => +(index * step).toPrecision(6));
}

/** The corners of a staircase in which each value holds from the time before it to its own. */
function stairsUpTo(points) {
  return points.flatMap(([at, value], index) => [[index ? points[index - 1][0] : 0, value], [at, value]]);
}

/** The same, with each value holding from its own time to the next. */
function stairsFrom(points, end) {
  return points.flatMap(([at, value], index) => [[at, value], [points[index + 1]?.[0] ?? end, value]]);
}

/** `layers` are {points, color, area}, back to front; `marks` are {at, color, hollow, title}. */
function chart({ height, duration, most, layers, marks, describe }) {
  const levels = ticks(most, 4), ceiling = levels.at(-1), floor = height - BOTTOM;
  const x = (at) => (LEFT + (Math.max(0, at) / (duration || 1)) * (WIDTH - LEFT - RIGHT)).toFixed(1);
  const y = (value) => (floor - (Math.min(value, ceiling) / ceiling) * (floor - TOP)).toFixed(1);
  const upright = (at, more) => el("line", { x1: x(at), x2: x(at), y1: TOP - 4, y2: floor, ...more });
  const svg = el("svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img" });
  for (const level of levels) {
    svg.append(el("line", { x1: LEFT, x2: WIDTH - RIGHT, y1: y(level), y2: y(level), stroke: "var(--line)" }));
    svg.append(el("text", { x: LEFT - 7, y: +y(level) + 4, "text-anchor": "end" }, String(level)));
  }
  for (const at of ticks(duration, 10).filter((at) => at <= duration * 0.99)) {
    svg.append(el("text", { x: x(at), y: height - 4, "text-anchor": "middle" }, `${at} s`));
  }
  for (const { points, color, area } of layers.filter((layer) => layer.points.length)) {
    const line = "M" + points.map(([at, value]) => `${x(at)} ${y(value)}`).join("L");
    const paint = area ? { fill: color } : { fill: "none", stroke: color, "stroke-width": 1.6 };
    svg.append(el("path", { d: area ? `${line}V${floor}H${x(points[0][0])}Z` : line, ...paint }));
  }
  for (const { at, color, hollow, title } of marks) {
    if (!hollow) svg.append(upright(at, { stroke: color, opacity: marks.length > 80 ? 0.15 : 0.4 }));
    const fill = hollow ? "var(--card)" : color;
    svg.append(el("circle", { cx: x(at), cy: TOP - 8, r: 3.2, fill, stroke: color }, el("title", {}, title)));
  }
  const cursor = svg.appendChild(upright(0, { stroke: "var(--ink)", opacity: 0 }));
  svg.onpointermove = (event) => {
    const box = svg.getBoundingClientRect(), tip = document.getElementById("tip");
    const across = ((event.clientX - box.left) / box.width) * WIDTH;
    const at = Math.min(1, Math.max(0, (across - LEFT) / (WIDTH - LEFT - RIGHT))) * duration;
    for (const [name, value] of [["x1", x(at)], ["x2", x(at)], ["opacity", 0.5]]) cursor.setAttribute(name, value);
    tip.textContent = describe(at);
    tip.style.display = "block";
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
    tip.style.top = `${event.clientY + 14}px`;
  };
  svg.onpointerleave = () => {
    cursor.setAttribute("opacity", 0);
    document.getElementById("tip").style.display = "none";
  };
  return svg;
}
