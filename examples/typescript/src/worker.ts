// Clears shipments for customs/clearance, and keeps the list of cleared ones in a file.
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { fromJson, toJson } from "@bufbuild/protobuf";
import { type Value, ValueSchema } from "@bufbuild/protobuf/wkt";
import { connect, persist } from "./gateway.js";
import { Encoding, type Offer } from "./gen/ferry/v1/gateway_pb.js";
import { Verdict } from "./gen/ferry/v1/status_pb.js";

if (process.argv.length !== 6) {
  console.error("usage: worker.js ADDRESS CERTIFICATE TOKEN STATE");
  process.exit(2);
}
const [address, certificate, token, stateFile] = process.argv.slice(2);
const gateway = connect(address, certificate, token);
const service = "clearance";
const maxTonnes = 30;
const maxVoteRequests = 64;

function declaration(payload?: Value): { shipment: string; tonnes: number } | undefined {
  const { shipment, tonnes } = Object(payload && toJson(ValueSchema, payload));
  return typeof shipment === "string" && typeof tonnes === "number" ? { shipment, tonnes } : undefined;
}

// A vote has no effect of its own: the call may still expire, or be offered again.
function vote({ index, json }: Offer) {
  const declared = declaration(json);
  if (!declared || declared.tonnes > maxTonnes) {
    return { index, refuse: true, text: `declare a shipment of at most ${maxTonnes} tonnes` };
  }
  return { index, json: fromJson(ValueSchema, { cleared: declared.shipment }) };
}

// Votes are pipelined: the next offers are answered while earlier votes wait for their block.
const voting = new Set<Promise<unknown>>();

async function answerOffers() {
  for await (const { runs } of gateway.offers({ service, encoding: Encoding.JSON })) {
    if (runs.length === 0) continue;
    const ballots = runs.map(({ pair, round, offers }) => ({ pair, round, votes: offers.map(vote) }));
    const request: Promise<unknown> = persist(() => gateway.vote({ ballots })).then(() => voting.delete(request));
    voting.add(request);
    if (voting.size >= maxVoteRequests) await Promise.race(voting);
  }
}

async function applyVerdicts() {
  const state: { height: string; position: number; cleared: string[] } = existsSync(stateFile)
    ? JSON.parse(readFileSync(stateFile, "utf8"))
    : { height: "0", position: 0, cleared: [] };
  const from = { height: BigInt(state.height), position: state.position };
  for await (const { decisions, cursor } of gateway.verdicts({ service, cursor: from, encoding: Encoding.JSON })) {
    if (decisions.length === 0) continue;
    for (const { verdict, json } of decisions) {
      if (verdict === Verdict.EXECUTED) state.cleared.push(declaration(json)!.shipment);
    }
    // One rename stores the effects together with the cursor.
    state.height = String(cursor!.height);
    state.position = cursor!.position;
    writeFileSync(`${stateFile}.new`, JSON.stringify(state), { flush: true });
    renameSync(`${stateFile}.new`, stateFile);
  }
}

await Promise.all([persist(answerOffers), persist(applyVerdicts)]);
