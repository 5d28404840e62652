// What the server sends, and how the page words it.

/**
 * @typedef {{from: string, to: string, lane?: number}} Pair
 * @typedef {string | {base64: string}} Data
 * @typedef {{name: string, own: boolean, unreachable?: string, held_pairs: number, covered_ms?: number}} Ledger
 * @typedef {{from: string, to: string, rate?: number, lag?: number, open?: number, carrier?: string, problem?: string}} Route
 * @typedef {{name: string, reaches?: string[], misses?: string[]}} Relay
 * @typedef {{kind: string, subject: string, from: string, to?: string, problem: string, next: string}} Finding
 * @typedef {{pair: Pair, at_source: boolean, callback: number, inbound: number, received: number, hold: string, held_ms?: number,
 *   held_index?: number}} Held
 * @typedef {{calls: number, rolled_back: number, reasons?: Record<string, number>, timed: number, late: number, median_ms: number, p99_ms: number,
 *   longest_ms: number, split?: {there_ms: number, back_ms: number}}} Ended
 * @typedef {{worker_ms?: number, not_worker?: boolean}} Delay
 * @typedef {{callee: string, minute: Ended, streak?: number, reason?: string, text?: Data} & Delay} Flow
 * @typedef {{from: string, to: string, at_source: boolean, target_ms: number, hour: Ended, minutes: string, callees: Flow[],
 *   more_callees?: number, problem?: string} & Delay} Calls
 * @typedef {{network: string, taken: string, ledgers: Ledger[], stopped: Record<string, string>, routes: Route[], relays: Relay[],
 *   calls: Calls[], findings: Finding[], more: Record<string, number>, problems: number, conclusive: boolean, held: Held[], unfollowed?: string}} Overview
 * @typedef {{key: string, pair?: Pair, index?: number, stage: string, verdict?: string, reason?: string, result?: Data,
 *   saved?: string, deadline?: string, settled?: string, cancel_sent?: boolean, waived?: boolean, token?: string,
 *   deal?: {id: string, in_doubt?: boolean, terms?: Data, legs: {pair: Pair, index: number, attachments?: Attachment[]}[]},
 *   attachments?: Attachment[], result_attachments?: Attachment[]}} Call
 * @typedef {{id: string, size: number}} Attachment
 * @typedef {{service: string, call: Call, steps?: {name: string, ledger: string, state: string, time?: string}[], waits_for?: string, next?: string}} Trace
 * @typedef {"rate" | "lag" | "open"} Measure
 */

export const units = { rate: "calls a second", lag: "segments not delivered", open: "unsettled calls" };

/** @param {number} value */
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @type {(ms: number, unitMs: number) => string} */
const tenths = (ms, unitMs) => (Math.ceil((10 * ms) / unitMs) / 10).toLocaleString("en");
/**
 * Rounds up, so that a time is never shown as within a bound that it has passed.
 * @param {number} ms
 */
export const duration = (ms) => (Math.abs(ms) < 1000 ? `${ms} ms` : Math.abs(ms) < 120_000 ? `${tenths(ms, 1000)} s` : `${tenths(ms, 60_000)} min`);
/** @param {Data | undefined} data */
export const textOf = (data) => (typeof data === "object" ? `${data.base64} (base64)` : data);
/** @param {Pair} pair */
export const pairName = (pair) => `${pair.from} → ${pair.to}${pair.lane ? `, lane ${pair.lane}` : ""}`;
/** @param {string} time */
export const moment = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
/** @param {string[]} names */
export const some = (names) => names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
