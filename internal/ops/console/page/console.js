// The console's page. It says "none" only of what the last reading saw, and only while readings keep coming.

import { drawCalls, routeLink } from "./calls.js";
import { byId, element, fillTable, named, row, show } from "./dom.js";
import { drawMap } from "./map.js";
import { get, messageOf, pause, pollMs } from "./server.js";
import { followTrace } from "./trace.js";
import { choose, chosen, chosenMeasure } from "./view.js";
import { moment, number, pairName, some } from "./words.js";

/** @typedef {import("./words.js").Overview} Overview */

const largestSmallNetwork = 24;

/** @type {Overview | undefined} */
let overview;
/** Why the last request for a reading failed, if it did. */
let failure = "";

/** @type {<T>(items: T[], value: (item: T) => number | undefined) => number} */
const sum = (items, value) => items.reduce((total, item) => total + (value(item) ?? 0), 0);
/** @param {Overview} now */
const unread = (now) => now.ledgers.filter((ledger) => ledger.own && ledger.unreachable).map((ledger) => ledger.name);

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
  const items = now.findings.flatMap(({ kind, subject, from, to, problem, next }, at) => {
    const title = `${kind}: ${subject}`;
    const link = to ? [routeLink(from, to, "show route")] : [];
    const item = element("li", "", element("strong", "", title), ...link, element("p", "ticks", problem), element("p", "quiet", `Next: ${next}`));
    const more = now.findings[at + 1]?.kind === kind ? 0 : now.more[kind];
    return [named(title, item), ...(more ? [named(kind, element("li", "", `${kind}: ${number(more)} more, which ferry doctor --json lists.`))] : [])];
  });
  /** @type {Map<string, number>} */
  const kinds = new Map();
  for (const { kind } of now.findings) kinds.set(kind, (kinds.get(kind) ?? now.more[kind] ?? 0) + 1);
  show(byId("kinds"), new Text(kinds.size > 1 && !failure ? [...kinds].map(([kind, count]) => `${kind} (${number(count)})`).join(", ") : ""));
  if (failure) items.unshift(element("li", "unknown", "Not known now."));
  else if (items.length === 0) items.push(now.conclusive ? element("li", "well", "None seen.") : element("li", "unknown", "Watching whether what waits will move…"));
  show(byId("findings"), ...items);
}

/** @param {Overview} now */
function drawHeld(now) {
  const rows = now.held.map((end) => {
    const head = end.held_index ?? (end.at_source ? end.callback : end.inbound) + 1;
    const held = element("span", "ticks", `${number((end.held_ms ?? 0) / 1000)} s`);
    return row(`${pairName(end.pair)} ${end.at_source}`, pairName(end.pair), number(head), end.hold, held, end.held_index ? "" : number(end.received - head));
  });
  let note = rows.length > 0 ? "" : "No pair is held.";
  if (unread(now).length > 0) note = `Not known for ${some(unread(now))}, which cannot be read.`;
  fillTable(byId("held"), ["Pair", "Index", "Held by", "For", "Behind it"], rows, failure ? "Not known now." : note);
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
  fillTable(byId("relays"), ["Relay", "State", "Routes", "Calls/s", "From"], rows, rows.length > 0 ? "" : "The network file lists no relay.");
}

/** A panel that cannot be drawn must neither end the readings nor pass for a live one. */
function draw() {
  try {
    drawAll();
  } catch (error) {
    document.body.classList.add("stale");
    show(byId("notice"), new Text(`Not live. This reading cannot be drawn: ${messageOf(error)}`));
  }
}

function drawAll() {
  /** @type {HTMLInputElement} */ (document.querySelector(`#measure [value=${chosenMeasure()}]`)).checked = true;
  document.body.classList.toggle("stale", failure !== "");
  const unfollowed = overview?.unfollowed ? `Going on with the former network file and keys: ${overview.unfollowed}` : "";
  show(byId("notice"), new Text(failure ? `Not live. ${failure}` : unfollowed));
  if (!overview) return;
  const relayIsGone = chosen("relay") !== "" && !overview.relays.some((relay) => relay.name === chosen("relay"));
  if (relayIsGone) return choose({ relay: "" }, true);
  document.body.classList.toggle("large", overview.ledgers.length > largestSmallNetwork);
  show(byId("network"), new Text(overview.network));
  show(byId("taken"), new Text(`Last read ${moment(overview.taken)}`));
  for (const panel of [drawTotals, drawFindings, drawCalls, drawHeld, drawRelays, drawMap]) panel(overview);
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
