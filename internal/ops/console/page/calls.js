// The routes' calls over the last hour, the worst first, and the services of the one that is chosen.

import { byId, element, fillTable, named, row, show } from "./dom.js";
import { choose, chosen } from "./view.js";
import { duration, number, some, textOf } from "./words.js";

/** @typedef {import("./words.js").Ended} Ended */
/** @typedef {import("./words.js").Calls} Calls */

const firstRows = 200;
/** @type {Record<string, string>} */
const minuteClasses = { o: "well", l: "late", r: "undone" };

/** @type {(from: string, to: string, text?: string) => HTMLElement} */
export function routeLink(from, to, text = `${from} → ${to}`) {
  const button = element("button", "link", text);
  button.setAttribute("aria-pressed", String(from === chosen("from") && to === chosen("to")));
  button.onclick = () => {
    choose({ from, to });
    byId("route").scrollIntoView({ block: "nearest" });
  };
  return named(`${from} ${to}`, button);
}

/** @type {(count: number, of: number) => Node | string} */
const share = (count, of) => (count === 0 ? "0" : element("span", "bad", `${number(count)} (${number((100 * count) / of)}%)`));

/**
 * A destination times only the waits for its workers, which are not the calls' times.
 * @type {(route: Calls, ended: Ended) => (Node | string)[]}
 */
function figures(route, ended) {
  const times = route.at_source && ended.timed > 0 ? [share(ended.late, ended.timed), duration(ended.median_ms), duration(ended.p99_ms)] : ["", "", ""];
  return [number(ended.calls), share(ended.rolled_back, ended.calls), ...times];
}

const headings = ["Calls", "Rolled back", "Late", "Half within", "99% within"];

/** @param {Ended} ended */
const reasons = (ended) =>
  Object.entries(ended.reasons ?? {})
    .toSorted((a, b) => b[1] - a[1])
    .map(([reason, count]) => `${number(count)} ${reason}`)
    .join(", ");

/**
 * Names the step that takes most of the time.
 * @type {(route: Calls, ended: Ended, delay: import("./words.js").Delay) => string}
 */
function slowestStep(route, ended, delay) {
  if (!route.at_source) return ended.late > 0 ? `the worker (other steps are not seen): ${number(ended.timed)} waited, up to ${duration(ended.longest_ms)}` : "";
  if (delay.worker_ms) return `the worker, up to ${duration(delay.worker_ms)}`;
  if (delay.not_worker) return "delivery, or a contract that is not ready";
  if (!ended.split) return "";
  return `${duration(ended.split.there_ms)} until decided, ${duration(ended.split.back_ms)} back`;
}

/** @param {Calls} route */
function strip(route) {
  const made = element("span", "strip", ...[...route.minutes].map((letter) => element("i", minuteClasses[letter] ?? "")));
  made.setAttribute("role", "img");
  made.setAttribute("aria-label", `${route.minutes.replace(/[^lr]/g, "").length} minutes with late calls or mostly rollbacks`);
  return made;
}

/** @param {Calls | undefined} route */
function drawRoute(route) {
  if (!route) return show(byId("route"));
  const rows = route.callees.map((flow) => {
    const text = textOf(flow.text);
    const last = flow.streak ? `${number(flow.streak)} in a row rolled back, the last as ${flow.reason}${text ? `: ${text}` : ""}` : reasons(flow.minute);
    return row(flow.callee, `${route.to}/${flow.callee}`, ...figures(route, flow.minute), slowestStep(route, flow.minute, flow), element("bdi", "", last));
  });
  const more = route.more_callees ? ` ${number(route.more_callees)} more services are no worse.` : "";
  const table = element("table", "");
  fillTable(table, ["Service", ...headings, "Time goes to", "Rollbacks"], rows, rows.length > 0 ? `In the last minute.${more}` : "No call has ended in the last minute.");
  const hour = [
    route.problem,
    route.hour.rolled_back > 0 && `rolled back in the hour: ${reasons(route.hour)}`,
    route.at_source && route.hour.timed > 0 && `the slowest took ${duration(route.hour.longest_ms)}, and late is over ${duration(route.target_ms)}`,
  ];
  const title = element("p", "ticks", element("strong", "", `${route.from} → ${route.to}`), `: ${hour.filter(Boolean).join("; ")}`);
  show(byId("route"), title, element("div", "scroll", table));
}

/** @param {import("./words.js").Overview} now */
export function drawCalls(now) {
  const rows = now.calls.slice(0, firstRows).map((route) => {
    const step = slowestStep(route, route.hour, route);
    const problem = element("span", "bad", route.problem ?? "");
    return row(`${route.from} ${route.to}`, routeLink(route.from, route.to), ...figures(route, route.hour), strip(route), step, problem);
  });
  const read = now.ledgers.filter((ledger) => ledger.own);
  const covered = Math.min(...read.map((ledger) => ledger.covered_ms ?? 0));
  const young = read.filter((ledger) => (ledger.covered_ms ?? 0) < 3_600_000).toSorted((a, b) => (a.covered_ms ?? 0) - (b.covered_ms ?? 0));
  const began = some(young.map((ledger) => `${duration(ledger.covered_ms ?? 0)} ago at ${ledger.name}`));
  const notes = [
    rows.length === 0 && covered > 0 && "No call has ended.",
    rows.length > 0 && "Times run from a call's saving, and leave out any wait before that, long calls and deals.",
    now.calls.length > firstRows && `These are the worst of ${number(now.calls.length)} routes.`,
    covered === 0 ? "Some ledger of yours cannot be read, or its nodes are of an earlier release." : began && `Counting began when a node started: ${began}.`,
  ];
  fillTable(byId("calls"), ["Route", ...headings, "Each minute", "Time goes to", ""], rows, notes.filter(Boolean).join(" "));
  drawRoute(now.calls.find((route) => route.from === chosen("from") && route.to === chosen("to")));
}
