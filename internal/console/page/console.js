// The console's page. All text from the network enters the document as text nodes, never as markup.

/**
 * @typedef {{from: string, to: string, lane?: number}} Pair
 * @typedef {{name: string, own: boolean, unreachable?: string, held_pairs: number}} Ledger
 * @typedef {{from: string, to: string, rate: number, lag: number, open: number, carrier?: string, problem?: string}} Route
 * @typedef {{kind: string, subject: string, problem: string, next: string}} Finding
 * @typedef {{pair: Pair, at_source: boolean, callback: number, inbound: number, received: number, hold: string, held_ms?: number}} Held
 * @typedef {{network: string, ledgers: Ledger[], routes: Route[], relays: string[], findings: Finding[], problems: number, held: Held[]}} Overview
 * @typedef {{key: string, pair?: Pair, index?: number, stage: string, verdict?: string, reason?: string, saved?: string, settled?: string}} Call
 * @typedef {{service: string, call: Call, steps?: {name: string, ledger: string, state: string}[], waits_for?: string, next?: string}} Trace
 * @typedef {"rate" | "lag" | "open"} Measure
 */

const units = { rate: "calls a second", lag: "segments not delivered", open: "unsettled calls" };
const colours = { unseen: "#f3f6f8", problem: "#c62f2f", label: "#5a6b78" };
const labelWidth = 72;

/** @type {Overview | undefined} */
let overview;
/** @type {Measure} */
let measure = "rate";
let chosenRelay = "";

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const map = /** @type {HTMLCanvasElement} */ (byId("map"));

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** @param {number} value */
const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @type {<T>(items: T[], value: (item: T) => number) => number} */
const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
/** @param {Pair} pair */
const pairName = (pair) => `${pair.from} → ${pair.to}${pair.lane ? `, lane ${pair.lane}` : ""}`;
/** @param {unknown} error */
const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/** @param {string} path */
async function get(path) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${location.hash.slice(1)}` } });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** @type {(id: string, headings: string[], rows: (Node | string)[][], empty: string) => void} */
function fillTable(id, headings, rows, empty) {
  const head = element("tr", "", ...headings.map((heading) => element("th", "", heading)));
  const body = rows.map((row) => element("tr", "", ...row.map((value) => element("td", "", value))));
  byId(id).replaceChildren(...(rows.length > 0 ? [head, ...body] : [element("caption", "quiet", empty)]));
}

/** @param {Overview} now */
function drawMap(now) {
  const size = map.clientWidth;
  map.width = map.height = Math.round(size * devicePixelRatio);
  const pen = /** @type {CanvasRenderingContext2D} */ (map.getContext("2d"));
  pen.scale(devicePixelRatio, devicePixelRatio);
  const step = (size - labelWidth) / now.ledgers.length;
  const place = new Map(now.ledgers.map((ledger, at) => [ledger.name, labelWidth + at * step]));
  const most = now.routes.reduce((largest, route) => Math.max(largest, route[measure]), 1);

  pen.fillStyle = colours.unseen;
  pen.fillRect(labelWidth, labelWidth, size, size);
  for (const route of now.routes) {
    const x = place.get(route.to);
    const y = place.get(route.from);
    if (x === undefined || y === undefined) continue;
    const depth = Math.log1p(route[measure]) / Math.log1p(most);
    pen.globalAlpha = chosenRelay && route.carrier !== chosenRelay ? 0.12 : 1;
    pen.fillStyle = route.problem ? colours.problem : `hsl(202 ${35 + 50 * depth}% ${91 - 69 * depth ** 1.5}%)`;
    pen.fillRect(x, y, step - 1, step - 1);
  }
  pen.globalAlpha = 1;
  pen.font = `${Math.min(12, step)}px Inter, system-ui, sans-serif`;
  pen.textBaseline = "middle";
  now.ledgers.forEach((ledger, at) => {
    const middle = labelWidth + (at + 0.5) * step;
    pen.fillStyle = ledger.unreachable ? colours.problem : colours.label;
    pen.textAlign = "right";
    pen.fillText(ledger.name, labelWidth - 5, middle, labelWidth - 5);
    pen.save();
    pen.rotate(-Math.PI / 2);
    pen.textAlign = "left";
    pen.fillText(ledger.name, 5 - labelWidth, middle, labelWidth - 5);
    pen.restore();
  });
  byId("legend").textContent = `Rows send to columns. Darkest is ${number(most)} ${units[measure]}, on a log scale. Red has a problem.`;
}

/** @param {Overview} now */
function drawRelays(now) {
  const carried = new Map(now.relays.map((name) => [name, /** @type {Route[]} */ ([])]));
  for (const route of now.routes) carried.get(route.carrier ?? "")?.push(route);
  const rows = [...carried].map(([name, routes]) => {
    const choose = element("button", "", name);
    choose.ariaPressed = String(name === chosenRelay);
    choose.onclick = () => {
      chosenRelay = name === chosenRelay ? "" : name;
      draw();
    };
    const sources = [...new Set(routes.map((route) => route.from))];
    const from = sources.slice(0, 4).join(", ") + (sources.length > 4 ? ` and ${sources.length - 4} more` : "");
    return [choose, number(routes.length), number(sum(routes, (route) => route.rate)), from];
  });
  fillTable("relays", ["Relay", "Routes", "Calls/s", "From"], rows, "The network file lists no relay.");
}

function draw() {
  const now = overview;
  if (!now) return;
  byId("network").textContent = now.network;
  const totals = {
    "calls/s": number(sum(now.routes, (route) => route.rate)),
    unsettled: number(sum(now.routes, (route) => route.open)),
    "ledgers up": `${now.ledgers.filter((ledger) => !ledger.unreachable).length} of ${now.ledgers.length}`,
    "held pairs": number(sum(now.ledgers, (ledger) => ledger.held_pairs)),
    problems: number(now.problems),
  };
  byId("totals").replaceChildren(
    ...Object.entries(totals).map(([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value))),
  );
  const findings = now.findings.map((finding) =>
    element("li", "", element("strong", "", `${finding.kind}: ${finding.subject}`), element("p", "", finding.problem), element("p", "quiet", `Next: ${finding.next}`)),
  );
  if (now.problems > findings.length) findings.push(element("li", "", `${number(now.problems - findings.length)} more: run ferry doctor.`));
  byId("findings").replaceChildren(...(findings.length > 0 ? findings : [element("li", "well", "None seen.")]));
  const held = now.held.map((end) => {
    const head = (end.at_source ? end.callback : end.inbound) + 1;
    return [pairName(end.pair), number(head), end.hold, `${number((end.held_ms ?? 0) / 1000)} s`, number(end.received - head)];
  });
  fillTable("held", ["Pair", "Index", "Held by", "For", "Behind it"], held, "No pair is held.");
  drawRelays(now);
  drawMap(now);
}

/** @param {Trace} trace */
function timeline({ service, call, steps = [], waits_for, next }) {
  const verdict = [call.verdict, call.reason].filter(Boolean).join(": ") || call.stage;
  const title = call.pair && call.index ? `${pairName(call.pair)}, index ${call.index}` : service;
  /** @type {Record<string, string | undefined>} */
  const times = { saved: call.saved, settled: call.settled };
  const marks = steps.map(({ name, ledger, state }) => {
    const time = times[name];
    const when = time ? new Date(time).toLocaleTimeString("en-GB") : state;
    return element("li", state, name, element("p", "quiet", ledger), element("p", "quiet", when));
  });
  const made = element("div", "", element("p", "", element("strong", "", call.key), `: ${title} — ${verdict}`), element("ol", "steps", ...marks));
  if (waits_for) made.append(element("p", "", `Waits for ${waits_for}`), element("p", "quiet", `Next: ${next}`));
  return made;
}

byId("search").onsubmit = async (event) => {
  event.preventDefault();
  const key = /** @type {HTMLInputElement} */ (byId("key")).value;
  const output = byId("traces");
  output.replaceChildren(element("p", "quiet", "Searching…"));
  try {
    /** @type {{traces: Trace[] | null, unsearched?: string}} */
    const { traces, unsearched } = await get(`api/trace?${new URLSearchParams({ key })}`);
    output.replaceChildren(...(traces?.length ? traces.map(timeline) : [element("p", "", "No call on your ledgers has this key.")]));
    if (unsearched) output.append(element("p", "quiet", `Not searched: ${unsearched}`));
  } catch (error) {
    output.replaceChildren(element("p", "", messageOf(error)));
  }
};

byId("measure").onchange = (event) => {
  measure = /** @type {Measure} */ (/** @type {HTMLInputElement} */ (event.target).value);
  draw();
};

map.onpointermove = (event) => {
  if (!overview) return;
  const { ledgers, routes } = overview;
  /** @param {number} offset */
  const under = (offset) => ledgers[Math.floor(((offset - labelWidth) / (map.clientWidth - labelWidth)) * ledgers.length)]?.name;
  const [from, to] = [under(event.offsetY), under(event.offsetX)];
  const route = routes.find((candidate) => candidate.from === from && candidate.to === to);
  if (!route) return byId("pointed").replaceChildren();
  const facts = [
    ...Object.entries(units).map(([name, unit]) => `${number(route[/** @type {Measure} */ (name)])} ${unit}`),
    route.carrier && `carried by ${route.carrier}`,
    route.problem,
  ];
  byId("pointed").replaceChildren(element("strong", "", `${from} → ${to}`), `: ${facts.filter(Boolean).join(", ")}`);
};

addEventListener("resize", draw);

// The server answers when it has a new reading, so it sets the pace.
for (;;) {
  try {
    overview = await get("api/overview");
    byId("notice").textContent = "";
    draw();
  } catch (error) {
    byId("notice").textContent = `Not live. ${messageOf(error)}`;
    await new Promise((resume) => setTimeout(resume, 2000));
  }
}
