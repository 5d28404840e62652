// Prints vectors.json from docs/protocol.md alone, sharing no code with the Go packages:
//   node vectors.mjs > vectors.json
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";

/** @typedef {string | number[] | Buffer} Part */

/** @type {(...parts: Part[]) => Buffer} */
const cat = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
/** @type {(...parts: Part[]) => Buffer} */
const sha = (...parts) => createHash("sha256").update(cat(...parts)).digest();
/** @type {(n: number) => number[]} */
const uint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...uint(Math.floor(n / 128))]);
/** @type {(data: Part) => Buffer} */
const bytes = (data) => cat(uint(Buffer.from(data).length), data);

/** @type {(leaves: Buffer[]) => Buffer} */
function tree(leaves) {
  if (leaves.length === 0) return sha();
  if (leaves.length === 1) return sha([0], leaves[0]);
  const split = 2 ** Math.floor(Math.log2(leaves.length - 1));
  return sha([1], tree(leaves.slice(0, split)), tree(leaves.slice(split)));
}

/** @type {(previous: Buffer, number: number, messages: Buffer[]) => Buffer} */
const link = (previous, number, messages) => sha("ferry/link/v1", previous, [0, 0, 0, 0, 0, 0, 0, number], tree(messages));

const pair = cat(bytes("pay"), bytes("gate"), [7]);
const messages = [
  cat([1], pair, uint(1), uint(1893456000000), "tea"),
  cat([2], pair, uint(300), [2]),
  cat([3], pair, uint(1)),
];
const start = Buffer.alloc(32);
const link1 = link(start, 1, messages);
const link2 = link(link1, 2, []);
const seal = cat("ferry/seal/v1", bytes("tidewater"), bytes("bank"), bytes("port"), uint(2), link2, uint(5), sha("ack"));
const claim = cat("ferry/outcomes/v2", bytes("tidewater"), bytes("bank"), uint(9), sha("outcomes"));

const pkcs8 = Buffer.from("302e020100300506032b657004220420", "hex");
const validators = [1, 2, 3, 4]
  .map((n) => createPrivateKey({ key: cat(pkcs8, Buffer.alloc(32, n)), format: "der", type: "pkcs8" }))
  .map((key) => ({ key, id: createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32) }))
  .sort((a, b) => Buffer.compare(a.id, b.id));
const root = cat(...validators.map((validator) => validator.id));
const header = cat(uint(9), uint(1893455000000), tree([seal, claim]));
const signed = cat("ferry/header/v1", sha(root), header);
const attestation = cat(header, ...[0, 1, 2].map((at) => cat(uint(at), sign(null, signed, validators[at].key))));

const body = cat(...messages.map(bytes));
const path = cat(uint(1), uint(0), tree([claim]));
const delivery = cat([1], start, bytes(seal), path, bytes(attestation), uint(2), bytes(body), bytes(""));

const seed = Buffer.alloc(32, 7);
/** @type {(use: number, position: number) => Buffer} */
const salt = (use, position) => sha("ferry/salt/v1", seed, [use], uint(position)).subarray(0, 16);
const salted = cat(bytes(cat([5], salt(1, 300))), body);
const outcomes = tree(messages.map((record, position) => cat(salt(2, position), record)));
const key = cat("ferry/key/v1", bytes("tidewater"), bytes("bank"), uint(9), uint(1893455000000), sha("key"));
const announcement = cat([3], uint(1), bytes("rotation"), bytes(key), uint(0), uint(0), bytes(attestation));

const vectors = { salted, outcomes, announcement, body, link1, link2, seal, claim, root, attestation, delivery };
console.log(JSON.stringify(Object.fromEntries(Object.entries(vectors).map(([name, value]) => [name, value.toString("hex")])), null, 2));
