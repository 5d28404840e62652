// Builds and updates the document. All text from the network enters it as text nodes, never as markup.

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * Names what an element stands for, so that `show` never reuses it for something else.
 * @type {(name: string, made: HTMLElement) => HTMLElement}
 */
export function named(name, made) {
  made.dataset.name = name;
  return made;
}

/** @param {Node} node */
const nameOf = (node) => (node instanceof HTMLElement ? node.dataset.name : undefined);

/**
 * Makes parent's children like those wanted. It touches only what differs, so focus, selection and scrolling stay.
 * Text of the class "ticks" changes with every reading, and so stands still while it is selected.
 * @type {(parent: Element, ...wanted: Node[]) => void}
 */
export function show(parent, ...wanted) {
  const names = new Set(wanted.map(nameOf));
  for (const old of [...parent.childNodes]) if (!names.has(nameOf(old))) old.remove();
  wanted.forEach((node, at) => {
    // Moving an element would take its focus, so those before it make way.
    const kept = nameOf(node) === undefined ? undefined : [...parent.childNodes].slice(at).find((child) => nameOf(child) === nameOf(node));
    while (kept?.contains(document.activeElement) && parent.childNodes[at] !== kept) parent.childNodes[at]?.remove();
    if (kept && parent.childNodes[at] !== kept) parent.insertBefore(kept, parent.childNodes[at] ?? null);
    const old = parent.childNodes[at];
    if (old?.nodeName !== node.nodeName || nameOf(old) !== nameOf(node)) {
      parent.insertBefore(node, old ?? null);
    } else if (old instanceof Element && node instanceof Element) {
      for (const { name, value } of node.attributes) old.setAttribute(name, value);
      show(old, ...node.childNodes);
    } else if (old.nodeValue !== node.nodeValue && !(parent.matches(".ticks") && isSelected(old))) {
      old.nodeValue = node.nodeValue;
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
}

/** @param {Node} node */
function isSelected(node) {
  const selection = getSelection();
  return selection?.type === "Range" && selection.containsNode(node, true);
}

/** @type {(table: HTMLElement, headings: string[], rows: HTMLElement[], note: string) => void} */
export function fillTable(table, headings, rows, note) {
  // A narrow page shows each cell under its own heading.
  for (const made of rows) [...made.children].forEach((cell, at) => cell.setAttribute("data-heading", headings[at] ?? ""));
  const head = named("", element("tr", "", ...headings.map((heading) => element("th", "", heading))));
  show(table, ...(note ? [element("caption", "quiet", note)] : []), ...(rows.length > 0 ? [head, ...rows] : []));
}

/** @type {(name: string, ...values: (Node | string)[]) => HTMLElement} */
export const row = (name, ...values) => named(name, element("tr", "", ...values.map((value) => element("td", "", value))));
