// What the reader has chosen to see. It lives in the address, so it survives a reload, follows Back, and can be linked.

/** @typedef {"measure" | "relay" | "from" | "to" | "key"} Choice */

/** @param {Choice} name */
export const chosen = (name) => new URLSearchParams(location.search).get(name) ?? "";

/** @returns {import("./words.js").Measure} */
export function chosenMeasure() {
  const measure = chosen("measure");
  return measure === "lag" || measure === "open" ? measure : "rate";
}

/**
 * Changes the view. An empty value clears a choice. A passing change makes no step for Back.
 * @param {Partial<Record<Choice, string>>} choices
 */
export function choose(choices, passing = false) {
  const address = new URL(location.href);
  for (const [name, value] of Object.entries(choices)) {
    if (value) address.searchParams.set(name, value);
    else address.searchParams.delete(name);
  }
  if (passing || address.href === location.href) history.replaceState(null, "", address);
  else history.pushState(null, "", address);
  dispatchEvent(new Event("view"));
}

addEventListener("popstate", () => dispatchEvent(new Event("view")));
