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

// Changes only the nodes that differ, which preserves the focus, text selections and tooltips.
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const link = element.querySelector("a:focus");
  patchChildren(element, fillElement(element.cloneNode(), {}, children));
  if (link === null || link.isConnected) return;
  const links = [...element.querySelectorAll("a")];
  const findLink = (name) => links.find((item) => item[name] === link[name]);
  (findLink("href") ?? findLink("textContent") ?? links[0])?.focus({ preventScroll: true });
}

function patchChildren(element, replacement) {
  const [oldNodes, newNodes] = [[...element.childNodes], [...replacement.childNodes]];
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (oldNode === undefined) element.append(node);
    else if (oldNode.isEqualNode(node)) return;
    else if (oldNode.cloneNode().isEqualNode(node.cloneNode())) patchChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
  for (const node of oldNodes.slice(newNodes.length)) node.remove();
}

export function createPlaceholder(text) {
  return createElement("p", { class: "empty" }, text);
}

// Each cell repeats its column's name, which narrow screens show in place of the header.
export function createTable(columns, rows) {
  if (rows.length === 0) return "";
  const headings = columns.map((column) => createElement("th", {}, column));
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell, index) =>
    createElement("td", { "data-label": columns[index] }, formatValue(cell))));
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const table = createElement("table", {}, head, createElement("tbody", {}, ...rows.map(createRow)));
  return createElement("div", { class: "table" }, table);
}

export function createSection(title, ...children) {
  if (!children.some(Boolean)) return "";
  const heading = createElement("h2", { tabindex: -1 }, title);
  return createElement("section", { class: "wide" }, heading, ...children);
}

export function createNote(...children) {
  return createElement("p", { class: "note" }, ...children);
}

// The style sheet shortens digests and keys, so copying or searching gets all of their digits.
export function createDigest(digest) {
  return createElement("span", { class: "key short", title: digest }, digest);
}

export function createDate(unixTimeS) {
  if (unixTimeS == null) return null;
  const date = new Date(1000 * unixTimeS);
  const text = date.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
  return createElement("time", { datetime: date.toISOString(), title: date.toString() }, text);
}

export function createKeyLink(key) {
  return createElement("a", { href: `#${key}`, class: "key short", title: key }, key);
}

export function createKeyLinks(keys) {
  return createElement("span", {}, ...keys.flatMap((key) => [createKeyLink(key), " "]));
}

export function createRoundLink(number) {
  return createElement("a", { href: `#round/${number}` }, String(number));
}

// `hashesByLabel` has a falsy value for each link that does not apply.
export function createPageLinks(hashesByLabel) {
  const entries = Object.entries(hashesByLabel).filter(([, hash]) => hash);
  const links = entries.map(([label, hash]) => createElement("a", { href: `#${hash}` }, label));
  return links.length ? createElement("nav", {}, ...links) : "";
}

export function createDefinitions(valuesByLabel) {
  return Object.entries(valuesByLabel).map(([label, value]) => {
    const term = createElement("dt", {}, label);
    return createElement("div", {}, term, createElement("dd", {}, formatValue(value)));
  });
}

export function formatValue(value) {
  if (value instanceof Node) return value;
  return value?.toLocaleString("en-US", { maximumFractionDigits: 6 }) ?? "–";
}
