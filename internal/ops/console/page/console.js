// The console's page. It says "none" only of what the last reading saw, and only while readings keep coming.

import { byId, element, named, show } from "./dom.js";
import { drawMap } from "./map.js";
import { get, messageOf, pause, pollMs } from "./server.js";
import { followTrace } from "./trace.js";
import { choose, chosen, chosenMeasure } from "./view.js";
import { moment, number, pairName, some } from "./words.js";

/** @typedef {import("./words.js").Overview} Overview */

/** @type {Overview | undefined} */
let overview;
/** Why the last request for a reading failed, if it did. */
let failure = "";

/** @type {<T>(items: T[], value: (item: T) => number | undefined) => number} */
const sum = (items, value) => items.reduce((total, item) => total + (value(item) ?? 0), 0);
/** @param {Overview} now */
const unread = (now) => now.ledgers.filter((ledger) => ledger.own && ledger.unreachable).map((ledger) => ledger.name);

/** @type {(id: string, headings: string[], rows: HTMLElement[], note: string) => void} */
function fillTable(id, headings, rows, note) {
  const head = named("", element("tr", "", ...headings.map((heading) => element("th", "", heading))));
  show(byId(id), ...(note ? [element("caption", "quiet", note)] : []), ...(rows.length > 0 ? [head, ...rows] : []));
}

/** @type {(name: string, ...values: (Node | string)[]) => HTMLElement} */
const row = (name, ...values) => named(name, element("tr", "", ...values.map((value) => element("td", "", value))));

/** @param {Overview} now */
function drawTotals(now) {
  /** @param {number} value */
  const seen = (value) => (unread(now).length === 0 ? number(value) : value > 0 ? `${number(value)} or more` : "?");
  const totals = {
    "calls/s": seen(sum(now.routes, (route) => route.rate)),
    unsettled: seen(sum(now.routes, (route) => route.open)),
    "ledgers up": `${now.ledgers.length - Object.keys(now.stopped).length} of ${now.ledgers.length}`,
    "held pairs": seen(sum(now.ledgers, (ledger) => ledger.held_pairs)),
    problems: now.problems > 0 || now.conclusive ? number(now.problems) : "?",
  };
  show(byId("totals"), ...Object.entries(totals).map(([name, value]) => element("div", "", element("dt", "", name), element("dd", "", failure ? "?" : value))));
}

/** @param {Overview} now */
function drawFindings(now) {
  const items = now.findings.map(({ kind, subject, problem, next }) => {
    const title = `${kind}: ${subject}`;
    return named(title, element("li", "", element("strong", "", title), element("p", "ticks", problem), element("p", "quiet", `Next: ${next}`)));
  });
  if (now.problems > items.length) items.push(element("li", "", `${number(now.problems - items.length)} more: run ferry doctor.`));
  if (failure) items.unshift(element("li", "unknown", "Not known now."));
  else if (items.length === 0) items.push(now.conclusive ? element("li", "well", "None seen.") : element("li", "unknown", "Watching whether what waits will move…"));
  show(byId("findings"), ...items);
}

/** @param {Overview} now */
function drawHeld(now) {
  const rows = now.held.map((end) => {
    const head = (end.at_source ? end.callback : end.inbound) + 1;
    const held = element("span", "ticks", `${number((end.held_ms ?? 0) / 1000)} s`);
    return row(`${pairName(end.pair)} ${end.at_source}`, pairName(end.pair), number(head), end.hold, held, number(end.received - head));
  });
  let note = rows.length > 0 ? "" : "No pair is held.";
  if (unread(now).length > 0) note = `Not known for ${some(unread(now))}, which cannot be read.`;
  fillTable("held", ["Pair", "Index", "Held by", "For", "Behind it"], rows, failure ? "Not known now." : note);
}

/** @param {Overview} now */
function drawRelays(now) {
  const lostFirst = now.relays.toSorted((a, b) => Number(!a.misses) - Number(!b.misses));
  const rows = lostFirst.map(({ name, reaches = [], misses = [] }) => {
    const button = element("button", "", name);
    button.setAttribute("aria-pressed", String(name === chosen("relay")));
    button.onclick = () => choose({ relay: name === chosen("relay") ? "" : name });
    if (failure || reaches.length + misses.length === 0) return row(name, button, "not known", "", "", "");
    const routes = now.routes.filter((route) => route.carrier === name);
    const lost = reaches.length > 0 ? `not connected to ${some(misses)}` : "not connected";
    const state = misses.length > 0 ? element("span", "bad", lost) : "connected";
    const sources = some([...new Set(routes.map((route) => route.from))]);
    return row(name, button, state, number(routes.length), number(sum(routes, (route) => route.rate)), sources);
  });
  fillTable("relays", ["Relay", "State", "Routes", "Calls/s", "From"], rows, rows.length > 0 ? "" : "The network file lists no relay.");
}

function draw() {
  /** @type {HTMLInputElement} */ (document.querySelector(`#measure [value=${chosenMeasure()}]`)).checked = true;
  document.body.classList.toggle("stale", failure !== "");
  const unfollowed = overview?.unfollowed ? `Going on with the former network file and keys: ${overview.unfollowed}` : "";
  show(byId("notice"), new Text(failure ? `Not live. ${failure}` : unfollowed));
  if (!overview) return;
  const relayIsGone = chosen("relay") !== "" && !overview.relays.some((relay) => relay.name === chosen("relay"));
  if (relayIsGone) return choose({ relay: "" }, true);
  show(byId("network"), new Text(overview.network));
  show(byId("taken"), new Text(`Last read ${moment(overview.taken)}`));
  for (const panel of [drawTotals, drawFindings, drawHeld, drawRelays, drawMap]) panel(overview);
}

byId("measure").onchange = (event) => choose({ measure: /** @type {HTMLInputElement} */ (event.target).value });
addEventListener("resize", draw);
addEventListener("view", draw);
addEventListener("view", followTrace);
dispatchEvent(new Event("view"));

for (; ; await pause(pollMs)) {
  try {
    overview = await get("api/overview");
    failure = "";
  } catch (error) {
    failure = messageOf(error);
  }
  draw();
}
