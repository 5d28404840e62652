// Answers a worker's offers so that no backlog, on however many pairs, makes a call stall while the worker has time to spare.
import { EventEmitter, once } from "node:events";
import { setImmediate } from "node:timers/promises";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Gateway, persist } from "./gateway.js";
import { type Ballot, BallotSchema, type Offer, type OffersRequestSchema, type VoteSchema } from "./gen/ferry/v1/gateway_pb.js";
import type { Pair } from "./gen/ferry/v1/status_pb.js";

// A request waits for its block, so several are in flight. Each has the votes of at most so long, and so many bytes.
const maxVoteRequests = 64;
const gatherMs = 50;
const gatherBytes = 1 << 20;

/** One offer of a run. Only the first of a run that restarts its pair has `restart`. */
export type Turn = { pair?: Pair; round: bigint; restart: boolean; height: bigint; offer: Offer };

type Answer = (turn: Turn) => Promise<MessageInitShape<typeof VoteSchema> | undefined>;

export const nameOf = (pair?: Pair) => `${pair?.from} ${pair?.lane}`;

const voting = new Set<Promise<unknown>>();

/** Follows one stream of offers until it fails, and sends each vote that `answer` gives. Pairs take turns, one offer each. */
export async function voteInTurns(gateway: Gateway, request: MessageInitShape<typeof OffersRequestSchema>, answer: Answer) {
  // The map's order is that of the turns. No offer outlives its stream, since the next one's runs drop its reservations.
  const waiting = new Map<string, Turn[]>();
  const news = new EventEmitter();
  let open = true;

  async function read() {
    for await (const { runs } of gateway.offers(request)) {
      for (const { pair, round, restart, height, offers } of runs) {
        // After a restart, votes on the earlier offers would be void.
        const earlier = (!restart && waiting.get(nameOf(pair))) || [];
        const turns = offers.map((offer, i) => ({ pair, round, height, offer, restart: restart && i === 0 }));
        waiting.set(nameOf(pair), earlier.concat(turns));
      }
      news.emit("news");
    }
  }

  async function gather() {
    const ballots: Ballot[] = [];
    const due = Date.now() + gatherMs;
    let size = 0;
    for (const [name, turns] of waiting) {
      const turn = turns.shift()!;
      waiting.delete(name);
      if (turns.length > 0) waiting.set(name, turns);
      const vote = await answer(turn);
      if (vote) {
        ballots.push(create(BallotSchema, { pair: turn.pair, round: turn.round, votes: [vote] }));
        size += toBinary(BallotSchema, ballots.at(-1)!).length;
      }
      if (size >= gatherBytes || Date.now() >= due) break;
    }
    return ballots;
  }

  const reading = read().finally(() => {
    open = false;
    news.emit("news");
  });
  reading.catch(() => {}); // It is awaited below, once no vote is being made.
  while (open) {
    if (waiting.size === 0) await once(news, "news");
    const ballots = await gather();
    if (ballots.length > 0) {
      const sent: Promise<unknown> = persist(() => gateway.vote({ ballots })).then(() => voting.delete(sent));
      voting.add(sent);
    }
    // This also lets requests and verdicts move while the worker is busy.
    await (voting.size >= maxVoteRequests ? Promise.race(voting) : setImmediate());
  }
  await reading;
}
