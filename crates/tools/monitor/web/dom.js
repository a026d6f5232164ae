// Helpers for the document. Text reaches it only as text nodes, so a name is never taken for markup.

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @returns {T}
 */
export function find(selector, type) {
  const found = document.querySelector(selector);
  if (!(found instanceof type)) throw new Error(`the page has no ${selector}`);
  return found;
}

/** @param {string} id */
export const byId = (id) => find(`#${id}`, HTMLElement);

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
export function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  element.textContent = text;
  return element;
}

/**
 * Leaves an element alone if it already has the text, which keeps a selection and spares a reader.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @type {WeakMap<Element, string>} */
const shown = new WeakMap();

/**
 * Rebuilds an element's children only if `items` differ from last time, so that clicks land.
 * @template Item
 * @param {Element} element
 * @param {Item[]} items
 * @param {(item: Item) => Node} render
 */
export function setList(element, items, render) {
  const key = JSON.stringify(items);
  if (shown.get(element) !== key) element.replaceChildren(...items.map(render));
  shown.set(element, key);
}

/**
 * @param {number} count
 * @param {string} noun
 */
export const counted = (count, noun) =>
  `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/**
 * Has a box for a date and a time begin at the present, so that only the time of day needs typing.
 * @param {HTMLInputElement} box
 * @param {(unixMs: number) => void} choose Gets the end of the second that was entered.
 */
export function connectTime(box, choose) {
  box.onfocus = () => {
    const now = new Date();
    const local = new Date(now.getTime() - now.getTimezoneOffset() * 60_000);
    box.value ||= local.toISOString().slice(0, 19);
  };
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let pause;
  // Each digit that is typed is a change.
  box.onchange = () => {
    clearTimeout(pause);
    pause = setTimeout(() => box.value && choose(new Date(box.value).getTime() + 1_000), 400);
  };
}

/**
 * In the browser's time zone, with the date unless that is today's.
 * @param {number} unixMs
 * @param {3} [fractionalSecondDigits]
 */
export function clockTime(unixMs, fractionalSecondDigits) {
  const time = new Date(unixMs);
  const date = time.toDateString() === new Date().toDateString() ? "" : `${time.toDateString()} `;
  const parts = /** @type {const} */ ({ hour: "2-digit", minute: "2-digit", second: "2-digit" });
  return date + time.toLocaleTimeString("en-GB", { ...parts, fractionalSecondDigits });
}
