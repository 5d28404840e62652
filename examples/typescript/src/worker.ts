// Clears shipments for customs/clearance within a quota that all callers share, and keeps its books in a file.
import { EventEmitter, once } from "node:events";
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { fromJson, toJson } from "@bufbuild/protobuf";
import { type Value, ValueSchema } from "@bufbuild/protobuf/wkt";
import { connect, persist } from "./gateway.js";
import { Encoding, type Offer } from "./gen/ferry/v1/gateway_pb.js";
import { type Pair, Verdict } from "./gen/ferry/v1/status_pb.js";

if (process.argv.length !== 6) {
  console.error("usage: worker.js ADDRESS CERTIFICATE TOKEN STATE");
  process.exit(2);
}
const [address, certificate, token, stateFile] = process.argv.slice(2);
const gateway = connect(address, certificate, token);
const service = "clearance";
const maxTonnes = 30;
const quotaTonnes = 1000;

// The books hold what is final, and the cursor that it goes up to.
const books = { height: "0", position: 0, mark: "", tonnes: 0, cleared: [] as string[] };
if (existsSync(stateFile)) Object.assign(books, JSON.parse(readFileSync(stateFile, "utf8")));
const progress = new EventEmitter();

// What the worker remembers of a pair. It need not survive a crash, because the votes that it stands for do not.
type Caller = {
  // The tonnes promised to undecided calls, by index.
  reserved: Map<bigint, number>;
  // The last index decided. Verdicts can overtake offers.
  decided: bigint;
};
const callers = new Map<string, Caller>();
let reservedTonnes = 0;

function callerOf(pair?: Pair): Caller {
  const name = `${pair?.from} ${pair?.lane}`;
  if (!callers.has(name)) callers.set(name, { reserved: new Map(), decided: 0n });
  return callers.get(name)!;
}

function release(caller: Caller, index: bigint) {
  reservedTonnes -= caller.reserved.get(index) ?? 0;
  caller.reserved.delete(index);
}

function declaration(payload?: Value): { shipment: string; tonnes: number } | undefined {
  const { shipment, tonnes } = Object(payload && toJson(ValueSchema, payload));
  return typeof shipment === "string" && typeof tonnes === "number" && tonnes > 0 ? { shipment, tonnes } : undefined;
}

// A vote only reserves: the call may still expire, or be offered again.
function vote(caller: Caller, { index, json }: Offer) {
  if (index <= caller.decided) return { index, refuse: true }; // It cannot count.
  const declared = declaration(json);
  if (!declared || declared.tonnes > maxTonnes) {
    return { index, refuse: true, text: `declare a shipment of at most ${maxTonnes} tonnes` };
  }
  if (books.tonnes + reservedTonnes + declared.tonnes > quotaTonnes) {
    return { index, refuse: true, text: "the quota is used up" };
  }
  caller.reserved.set(index, declared.tonnes);
  reservedTonnes += declared.tonnes;
  return { index, json: fromJson(ValueSchema, { cleared: declared.shipment }) };
}

// The gateway takes the pairs in turns, so the worker only answers each run as it comes.
async function answerOffers() {
  const request = { service, encoding: Encoding.JSON, minHeight: lastHeight(), concurrency: 1, maxRun: 1024 };
  for await (const { runs } of gateway.offers(request)) {
    for (const { pair, round, restart, height, offers } of runs) {
      const caller = callerOf(pair);
      if (restart) {
        while (BigInt(books.height) <= height) await once(progress, "moved");
        for (const index of caller.reserved.keys()) release(caller, index);
      }
      const votes = offers.map((offer) => vote(caller, offer));
      void persist(() => gateway.vote({ ballots: [{ pair, round, votes }] }));
    }
  }
}

// The last block that the books hold anything of. No call that it decided may be offered.
function lastHeight(): bigint {
  const next = BigInt(books.height);
  return books.position > 0 || next === 0n ? next : next - 1n;
}

async function applyVerdicts() {
  const from = { height: BigInt(books.height), position: books.position, mark: books.mark };
  for await (const { decisions, cursor } of gateway.verdicts({ service, cursor: from, encoding: Encoding.JSON })) {
    for (const { pair, index, verdict, json } of decisions) {
      const caller = callerOf(pair);
      release(caller, index);
      caller.decided = index;
      if (verdict !== Verdict.EXECUTED) continue;
      const { shipment, tonnes } = declaration(json)!;
      books.cleared.push(shipment);
      books.tonnes += tonnes;
    }
    Object.assign(books, { height: String(cursor!.height), position: cursor!.position, mark: cursor!.mark });
    if (decisions.length > 0) {
      // One rename stores the effects together with the cursor. A second copy writes whole books too.
      const draft = `${stateFile}.${process.pid}`;
      writeFileSync(draft, JSON.stringify(books), { flush: true });
      renameSync(draft, stateFile);
    }
    progress.emit("moved");
  }
}

await Promise.all([persist(answerOffers), persist(applyVerdicts)]);
