import { createElement, formatNumber } from "./format.js";

export const WINDOW_MILLIS = 60_000;
const COLORS = ["#2f6fde", "#d9730d", "#1a9a6c", "#a04fd0", "#c2417a", "#7a8699"];
const PLOT = { left: 36, right: 326, top: 8, bottom: 132 };

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((factor) => factor * power).find((limit) => limit >= value);
}

/**
 * Returns a line chart of the last WINDOW_MILLIS.
 * `points` is a list of [millis, Map of series name to value]; a missing value leaves a gap.
 */
export function createChart(title, points, markerMillis, nowMillis) {
  const names = [...new Set(points.flatMap(([, values]) => [...values.keys()]))].sort().slice(0, COLORS.length);
  const samples = points.flatMap(([, values]) => names.map((name) => values.get(name)));
  const maximum = roundUp(Math.max(1, ...samples.filter(Number.isFinite)));
  const toX = (millis) => PLOT.right - ((nowMillis - millis) / WINDOW_MILLIS) * (PLOT.right - PLOT.left);
  const toY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const svg = createSvgElement("svg", { viewBox: "0 0 330 148", role: "img", "aria-label": title });
  for (const value of [0, maximum / 2, maximum]) {
    svg.append(
      createSvgElement("line", { class: "grid", x1: PLOT.left, x2: PLOT.right, y1: toY(value), y2: toY(value) }),
      createSvgElement("text", { x: PLOT.left - 4, y: toY(value) + 3, "text-anchor": "end" }, formatNumber(value)),
    );
  }
  svg.append(
    createSvgElement("text", { x: PLOT.left, y: 145 }, `−${WINDOW_MILLIS / 1000} s`),
    createSvgElement("text", { x: PLOT.right, y: 145, "text-anchor": "end" }, "now"),
  );
  for (const x of markerMillis.map(toX).filter((x) => x >= PLOT.left)) {
    svg.append(createSvgElement("line", { class: "marker", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom }));
  }
  const legend = createElement("div", { className: "legend" });
  names.forEach((name, index) => {
    const commands = points.map(([millis, values], pointIndex) => {
      const connected = Number.isFinite(points[pointIndex - 1]?.[1].get(name));
      return Number.isFinite(values.get(name)) ? `${connected ? "L" : "M"}${toX(millis)},${toY(values.get(name))}` : "";
    });
    svg.append(createSvgElement("path", { d: commands.join(""), stroke: COLORS[index] }));
    const label = createElement("span", {}, `● ${name}`);
    label.style.color = COLORS[index];
    legend.append(label);
  });
  return createElement("figure", {}, createElement("figcaption", {}, title), svg, legend);
}
