// Builds elements. Strings always become text nodes, never markup.

import { loadValue, saveValue } from "./storage.js";

/** @typedef {Node | string} Content */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 */
export function createElement(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties).append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} id
 */
export function getElement(tag, id) {
  const element = document.querySelector(`${tag}#${id}`);
  if (!element) throw new Error(`the page has no ${tag} with the ID ${id}`);
  return /** @type {HTMLElementTagNameMap[Tag]} */ (element);
}

/**
 * Makes the children of `parent` equal to `children`. It modifies existing elements, so that a
 * periodic update does not cancel a click, a tooltip or the keyboard focus. A button that differs
 * is replaced instead, so that a press or the focus never passes to another action.
 * @param {Element} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const existing = [...parent.childNodes];
  for (const node of existing.slice(children.length)) node.remove();
  children.forEach((child, index) => {
    const node = existing.at(index);
    if (!node) {
      parent.append(child);
    } else if (
      node instanceof Element &&
      child instanceof Element &&
      node.tagName === child.tagName &&
      node.tagName !== "BUTTON"
    ) {
      for (const name of node.getAttributeNames()) {
        if (!child.hasAttribute(name)) node.removeAttribute(name);
      }
      for (const { name, value } of child.attributes) node.setAttribute(name, value);
      updateChildren(node, [...child.childNodes]);
    } else if (!node.isEqualNode(child)) {
      node.replaceWith(child);
    }
  });
}

/** @param {Content[]} cells */
export function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {string} bodyId @param {Content[][]} rows */
export function replaceRows(bodyId, rows) {
  updateChildren(getElement("tbody", bodyId), rows.map(createRow));
}

/** The keys of each ranked table's rows. @type {Map<string, string[]>} */
const rowKeysByTable = new Map();

/**
 * Shows the first `maxCount` of `items`. While the pointer or the keyboard focus is in the table,
 * its rows keep their items, so that the operator can aim at one. Returns those of the first
 * `maxCount` items that this hides.
 * @template {{name: string}} Item
 * @param {string} bodyId @param {Item[]} items @param {(item: Item) => Content[]} createCells
 */
export function replaceRankedRows(bodyId, items, createCells, maxCount = Infinity) {
  const isInUse = getElement("tbody", bodyId).matches(":hover, :has(:focus-visible)");
  const keptKeys = (isInUse && rowKeysByTable.get(bodyId)) || [];
  const keptItems = keptKeys.flatMap((key) => items.find(({ name }) => name === key) ?? []);
  const shownItems = [...new Set([...keptItems, ...items])].slice(0, maxCount);
  rowKeysByTable.set(bodyId, shownItems.map(({ name }) => name));
  replaceRows(bodyId, shownItems.map(createCells));
  return items.slice(0, maxCount).filter((item) => !shownItems.includes(item));
}

/** The page's state is in the URL's fragment, so that it can be shared and is never sent. */
export function getFragmentParameters() {
  return new URLSearchParams(location.hash.slice(1));
}

/** @param {Record<string, string>} parameters @param {Content[]} children */
export function createLink(parameters, ...children) {
  return createElement("a", { href: `#${new URLSearchParams(parameters)}` }, ...children);
}

/**
 * Moves a parameter from the fragment to this tab's storage, and returns the stored value.
 * @param {string} name
 */
export function takeSessionParameter(name) {
  const parameters = getFragmentParameters();
  const value = parameters.get(name);
  if (value !== null) {
    saveValue("sessionStorage", name, value);
    parameters.delete(name);
    history.replaceState(null, "", `#${parameters}`);
  }
  return loadValue("sessionStorage", name);
}

/**
 * Calls `showView` now and whenever the fragment changes, after aborting the previous signal.
 * @param {(signal: AbortSignal) => void} showView
 */
export function startRouter(showView) {
  let view = new AbortController();
  addEventListener("hashchange", () => {
    view.abort();
    view = new AbortController();
    showView(view.signal);
  });
  showView(view.signal);
}
