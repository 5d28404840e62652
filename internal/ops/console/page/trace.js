// The path of the call under the chosen key, read again for as long as it is chosen.

import { byId, element, named, show } from "./dom.js";
import { get, messageOf, pause } from "./server.js";
import { choose, chosen } from "./view.js";
import { moment, pairName } from "./words.js";

const refreshMs = 2000;
// A search reads a ledger up to four times in a row, and waits 5 s for each.
const patienceMs = 22_000;
const input = /** @type {HTMLInputElement} */ (byId("key"));

/** The search in progress. One that has been replaced ends. */
let search = { key: "" };

/** @param {import("./words.js").Trace} trace */
function timeline({ service, call, steps = [], waits_for, next }) {
  const result = typeof call.result === "object" ? `${call.result.base64} (base64)` : call.result;
  const facts = Object.entries({
    Key: call.key,
    Call: call.pair && call.index ? `${pairName(call.pair)}, index ${call.index}` : service,
    Outcome: [call.verdict, call.reason].filter(Boolean).join(": ") || (call.index ? "not known yet" : call.stage),
    [call.verdict === "executed" ? "Result" : "Refusal"]: result,
    Handler: call.waived && "waived: it never ran for this outcome",
    Cancel: call.cancel_sent && "sent",
    Saved: call.saved && moment(call.saved),
    Deadline: call.deadline && moment(call.deadline),
    Settled: call.settled && moment(call.settled),
  });
  // Each value has a block to itself, so no mark of direction in an app's text can reach another.
  const rows = facts.flatMap(([name, value]) => (value ? [named(name, element("div", "", element("dt", "quiet", name), element("dd", "", value)))] : []));
  const marks = steps.map(({ name, ledger, state }) => element("li", state, name, element("p", "quiet", ledger), element("p", "quiet", state)));
  const made = named(`${service} ${call.key}`, element("div", "", element("dl", "facts", ...rows), element("ol", "steps", ...marks)));
  if (waits_for) made.append(element("p", "ticks", `Waits for ${waits_for}`), element("p", "quiet", `Next: ${next}`));
  return made;
}

/** @param {string} key */
async function find(key) {
  try {
    /** @type {{traces: import("./words.js").Trace[] | null, unsearched?: string}} */
    const { traces, unsearched } = await get(`api/trace?${new URLSearchParams({ key })}`, patienceMs);
    const found = (traces ?? []).map(timeline);
    if (unsearched) return [...found, element("p", "bad", `A call with this key may be on a ledger that did not answer: ${unsearched}`)];
    return found.length > 0 ? found : [element("p", "", "No call on your ledgers has this key.")];
  } catch (error) {
    return [element("p", "bad", messageOf(error))];
  }
}

export async function followTrace() {
  const key = chosen("key");
  if (key === search.key) return;
  const mine = (search = { key });
  input.value = key;
  if (!key) return show(byId("traces"));
  show(byId("traces"), element("p", "quiet", "Searching…"));
  for (; search === mine; await pause(refreshMs)) {
    const found = await find(key);
    if (search === mine) show(byId("traces"), ...found);
  }
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  choose({ key: input.value });
};
