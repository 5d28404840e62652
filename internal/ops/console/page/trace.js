// The path of the call under the chosen key, read again for as long as it is chosen.

import { byId, element, named, show } from "./dom.js";
import { get, messageOf, pause, pollMs } from "./server.js";
import { choose, chosen } from "./view.js";
import { duration, moment, number, pairName, textOf } from "./words.js";

const input = /** @type {HTMLInputElement} */ (byId("key"));

/** The search in progress. One that has been replaced ends. */
let search = { key: "" };

/** @param {import("./words.js").Attachment[]} attachments */
const documents = (attachments) => attachments.map(({ id, size }) => `${id}, ${number(size)} bytes`).join("; ");

/** @param {import("./words.js").Trace} trace */
function timeline({ service, call, steps = [], waits_for, next }) {
  const facts = Object.entries({
    Key: call.key,
    Call: call.pair && call.index ? `${pairName(call.pair)}, index ${call.index}` : service,
    Deal: call.deal && `${call.deal.id.slice(0, 12)}${call.deal.in_doubt ? ", in doubt" : ""}`,
    Legs: call.deal?.legs.map((leg) => `${leg.pair.to}, index ${leg.index}`).join("; "),
    Terms: textOf(call.deal?.terms),
    Outcome: [call.verdict, call.reason].filter(Boolean).join(": ") || (call.index ? "not known yet" : call.stage),
    [call.verdict === "executed" ? "Result" : "Refusal"]: textOf(call.result),
    Documents: documents([...(call.attachments ?? []), ...(call.deal?.legs.flatMap((leg) => leg.attachments ?? []) ?? [])]),
    "With the result": documents(call.result_attachments ?? []),
    Token: call.token,
    Handler: call.waived && "waived: it never ran for this outcome",
    Cancel: call.cancel_sent && "sent",
    Saved: call.saved && moment(call.saved),
    Deadline: call.deadline && moment(call.deadline),
    Settled: call.settled && moment(call.settled),
  });
  // Each value has a block to itself, so no mark of direction in an app's text can reach another.
  const rows = facts.flatMap(([name, value]) => (value ? [named(name, element("div", "", element("dt", "quiet", name), element("dd", "", value)))] : []));
  const undoneFrom = call.verdict === "rolled back" ? steps.findIndex((step) => step.name === "decided") : steps.length;
  const marks = steps.map(({ name, ledger, state, time }, at) => {
    const isVote = at > 0 && at <= (call.deal?.legs.length ?? 0);
    const undone = state === "done" && (at >= undoneFrom || (isVote && name !== "prepared"));
    const after = time && call.saved ? [element("p", "", `at ${duration(Date.parse(time) - Date.parse(call.saved))}`)] : [];
    return element("li", undone ? "done undone" : state, name, element("p", "quiet", ledger), element("p", "quiet", undone ? "rolled back" : state), ...after);
  });
  const made = named(`${service} ${call.key}`, element("div", "", element("dl", "facts", ...rows), element("ol", "steps", ...marks)));
  if (steps.length > 0) made.append(element("p", "quiet", "Times run from the call's saving. Any wait before that is left out."));
  if (waits_for) made.append(element("p", "ticks", `Waits for ${waits_for}`), element("p", "quiet", `Next: ${next}`));
  return made;
}

/** @type {(key: string) => Promise<{traces: import("./words.js").Trace[] | null, unsearched?: string}>} */
const lookUp = (key) => get(`api/trace?${new URLSearchParams({ key })}`);

/**
 * A pasted key often brings spaces and quotes along. A key may also really have them, so that comes first.
 * @param {string} pasted
 */
async function lookUpPasted(pasted) {
  const bare = pasted.trim().replace(/^["'`“‘](.+)["'`”’],?$/s, "$1");
  if (bare === pasted || bare === "") return lookUp(pasted);
  const exact = await lookUp(pasted).catch(() => undefined); // It may be too long for a key.
  return exact?.traces?.length ? exact : lookUp(bare);
}

/** @param {string} key */
async function find(key) {
  try {
    const { traces, unsearched } = await lookUpPasted(key);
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
  for (; search === mine; await pause(pollMs)) {
    const found = await find(key);
    if (search === mine) show(byId("traces"), ...found);
  }
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  choose({ key: input.value });
};
