// What the server sends, and how the page words it.

/**
 * @typedef {{from: string, to: string, lane?: number}} Pair
 * @typedef {{name: string, own: boolean, unreachable?: string, held_pairs: number}} Ledger
 * @typedef {{from: string, to: string, rate?: number, lag?: number, open?: number, carrier?: string, problem?: string}} Route
 * @typedef {{name: string, reaches?: string[], misses?: string[]}} Relay
 * @typedef {{kind: string, subject: string, problem: string, next: string}} Finding
 * @typedef {{pair: Pair, at_source: boolean, callback: number, inbound: number, received: number, hold: string, held_ms?: number}} Held
 * @typedef {{network: string, taken: string, ledgers: Ledger[], stopped: Record<string, string>, routes: Route[], relays: Relay[],
 *   findings: Finding[], problems: number, conclusive: boolean, held: Held[], unfollowed?: string}} Overview
 * @typedef {{key: string, pair?: Pair, index?: number, stage: string, verdict?: string, reason?: string, result?: string | {base64: string},
 *   saved?: string, deadline?: string, settled?: string, cancel_sent?: boolean, waived?: boolean,
 *   deal?: {id: string, in_doubt?: boolean, legs: {pair: Pair, index: number}[]}}} Call
 * @typedef {{service: string, call: Call, steps?: {name: string, ledger: string, state: string}[], waits_for?: string, next?: string}} Trace
 * @typedef {"rate" | "lag" | "open"} Measure
 */

export const units = { rate: "calls a second", lag: "segments not delivered", open: "unsettled calls" };

/** @param {number} value */
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @param {Pair} pair */
export const pairName = (pair) => `${pair.from} → ${pair.to}${pair.lane ? `, lane ${pair.lane}` : ""}`;
/** @param {string} time */
export const moment = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
/** @param {string[]} names */
export const some = (names) => names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
