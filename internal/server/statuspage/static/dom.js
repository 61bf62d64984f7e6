// Formatting and element construction. Values enter the document only as text nodes.

export const findElement = (id) => document.getElementById(id);
export const formatCount = (value) => Math.round(Number(value)).toLocaleString("en-US");

export function formatBytes(value) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(Number(value), 1)) / 3), 4);
  return `${(Number(value) / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

// Commands are between backticks.
export const drawText = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Makes the children of parent equal to expectedNodes, but keeps the existing nodes, and with them focus and selection.
export function updateChildren(parent, expectedNodes) {
  expectedNodes.forEach((expected, index) => {
    const actual = parent.childNodes[index];
    if (!actual) parent.append(expected);
    else if (actual.isEqualNode(expected)) return;
    else if (actual.nodeName !== expected.nodeName || actual.nodeType === Node.TEXT_NODE) actual.replaceWith(expected);
    else {
      for (const name of actual.getAttributeNames()) if (!expected.hasAttribute(name)) actual.removeAttribute(name);
      for (const { name, value } of expected.attributes) actual.setAttribute(name, value);
      updateChildren(actual, [...expected.childNodes]);
    }
  });
  while (parent.childNodes.length > expectedNodes.length) parent.lastChild.remove();
}
