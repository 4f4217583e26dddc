// Elements and formats. Names from the cluster reach the page only as text nodes.

/** @param {string} id @returns {HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} className @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** Leaves an unchanged element alone, so that its text can be selected.
 * @param {HTMLElement} parent @param {(Node | string)[]} children */
export function fill(parent, ...children) {
  if (children.length === 1 && children[0] === parent.textContent) return;
  const next = element("div", "", ...children);
  const same = next.childNodes.length === parent.childNodes.length &&
    [...next.childNodes].every((child, i) => child.isEqualNode(parent.childNodes[i]));
  if (!same) parent.replaceChildren(...next.childNodes);
}

/** @param {string} id @param {Cell[][]} rows @param {string} ifEmpty */
export function fillTable(id, rows, ifEmpty) {
  const made = rows.map((cells) => element("tr", "", ...cells.map(([text, className]) => element("td", className ?? "", text))));
  if (made.length === 0) made.push(element("tr", "", Object.assign(element("td", "muted", ifEmpty), { colSpan: 7 })));
  fill(byId(id), ...made);
}

/** Clears a canvas, and sizes it to be sharp on this screen.
 * @param {HTMLCanvasElement} canvas @param {number} width @param {number} height @returns {CanvasRenderingContext2D} */
export function pen(canvas, width, height) {
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

/** @param {string} name @returns {string} */
export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** @type {(n: number) => string} */
export const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
/** @type {(n: number) => string} */
export const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** @param {number} seconds @returns {string} */
export function duration(seconds) {
  if (seconds === 0) return "0";
  if (seconds < 0.001) return `${short(seconds * 1e6)} µs`;
  if (seconds < 1) return `${short(seconds * 1e3)} ms`;
  if (seconds < 120) return `${short(seconds)} s`;
  return seconds < 7200 ? `${whole(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}

/** @param {number} n @returns {string} */
export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  let unit = 0;
  for (; n >= 999.5 && unit < units.length - 1; unit++) n /= 1024;
  return `${short(n)} ${units[unit]}`;
}
