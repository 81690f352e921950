// SVG line and bar charts.

import { createSvgElement, formatValue } from "./elements.js";

const HEIGHT = 210;
const PLOT = { left: 46, top: 14, bottom: HEIGHT - 36 };
const MAX_MARKED_POINTS = 60;

// Charts are drawn at their displayed width, so that labels keep their size on a narrow screen.
function getPlotRight() {
  return Math.max(260, document.getElementById("loss").clientWidth) - 14;
}

function computeTicks([minimum, maximum], minimumStep) {
  const roughStep = Math.max((maximum - minimum) / 5, minimumStep);
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const first = Math.max(0, Math.ceil(minimum / step));
  const length = Math.floor(maximum / step) - first + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

function createHorizontalLine(className, y) {
  return createSvgElement("line", { class: className, x1: PLOT.left, x2: getPlotRight(), y1: y, y2: y });
}

function createAxes(xRange, yRange, { title, xLabel }, minimumYStep) {
  const createScale = ([minimum, maximum], start, end) => (value) =>
    start + ((value - minimum) / (maximum - minimum)) * (end - start);
  const scaleX = createScale(xRange, PLOT.left, getPlotRight());
  const scaleY = createScale(yRange, PLOT.bottom, PLOT.top);
  const viewBox = `0 0 ${getPlotRight() + 14} ${HEIGHT}`;
  const svg = createSvgElement("svg", { viewBox, role: "img", "aria-label": title });
  for (const tick of computeTicks(yRange, minimumYStep)) {
    svg.append(createHorizontalLine("grid", scaleY(tick)));
    svg.append(createLabel(PLOT.left - 6, scaleY(tick) + 4, "end", formatValue(tick)));
  }
  for (const tick of computeTicks(xRange, 1)) {
    svg.append(createLabel(scaleX(tick), PLOT.bottom + 15, "middle", formatValue(tick)));
  }
  svg.append(createLabel((PLOT.left + getPlotRight()) / 2, HEIGHT - 4, "middle", xLabel));
  return { svg, scaleX, scaleY };
}

// `points` is a non-empty list of [x, y], sorted by x.
export function createLineChart(points, options) {
  const values = points.map(([, y]) => y);
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  const margin = Math.max((maximum - minimum) / 10, 0.001);
  const xRange = [points[0][0] - 0.25, points.at(-1)[0] + 0.25];
  const yRange = [minimum - margin, maximum + margin];
  const { svg, scaleX, scaleY } = createAxes(xRange, yRange, options, 0.001);
  const coordinates = points.map(([x, y]) => `${scaleX(x)},${scaleY(y)}`).join(" ");
  svg.append(createSvgElement("polyline", { class: "series", points: coordinates }));
  for (const [x, y] of points.length <= MAX_MARKED_POINTS ? points : points.slice(-1)) {
    const attributes = { class: "point", cx: scaleX(x), cy: scaleY(y), r: 3.5 };
    const tooltip = createSvgElement("title", {}, `${x}: ${formatValue(y)}`);
    svg.append(createSvgElement("circle", attributes, tooltip));
  }
  return svg;
}

export function createBarChart(values, options) {
  const xRange = [0, Math.max(1, values.length, options.barCount ?? 0)];
  const yRange = [0, 1.08 * Math.max(1, ...values)];
  const { svg, scaleX, scaleY } = createAxes(xRange, yRange, options, 1);
  const slotWidth = scaleX(1) - scaleX(0);
  const width = slotWidth > 4 ? 0.85 * slotWidth : slotWidth + 0.5;
  values.forEach((value, index) => {
    if (value === 0) return;
    const [x, y] = [scaleX(index), scaleY(value)];
    const attributes = { class: "bar", x, y, width, height: PLOT.bottom - y };
    const tooltip = createSvgElement("title", {}, formatValue(value));
    svg.append(createSvgElement("rect", attributes, tooltip));
  });
  return svg;
}
