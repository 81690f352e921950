// DOM construction. Values become text nodes, so text from the pool is never parsed as markup.

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Leaves equal content in place, which preserves text selections and tooltips.
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const replacement = fillElement(element.cloneNode(), {}, children);
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}

export function createPlaceholder(text) {
  return createElement("p", { class: "empty" }, text);
}

export function createTable(columns, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, formatValue(cell))));
  const head = createElement("thead", {}, createRow("th", columns));
  const body = createElement("tbody", {}, ...rows.map((row) => createRow("td", row)));
  return createElement("table", {}, head, body);
}

export function createDefinitions(valuesByLabel) {
  return Object.entries(valuesByLabel).map(([label, value]) => {
    const term = createElement("dt", {}, label);
    return createElement("div", {}, term, createElement("dd", {}, formatValue(value)));
  });
}

export function formatValue(value) {
  return value?.toLocaleString("en-US", { maximumFractionDigits: 6 }) ?? "–";
}
