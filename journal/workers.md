# Workers' votes

## The problems

Each had a test that failed at `99ee7c5`.

- **Overselling.** A restarted worker knew nothing of its last life's votes, which still stood or were still on their way.
  The SQLite example sold 20 pallets from a stock of 10.
- **No recovery.** Every expiry voided the pair's later votes. After an outage the head of a busy pair is always about to
  expire, so no vote ever counted again.
- **Starvation.** A stream sent a whole backlog before it looked at the next block. A later call waited behind all 20,000.
- **One oversized result** failed its whole request, and with it the worker.

Only the chosen designs were built. The others fell to the arguments given.

## Whose votes count

| Option | Why not |
|---|---|
| Show a new worker the votes that stand | It misses votes in flight, and a second copy. Every worker needs new code. |
| One chain of votes for the whole service | One caller's cancel would void every other pair's votes. |
| A lease | A restart waits for it to lapse, and it needs a clock. |
| Take over with a transaction at start | The first offer waits for a block. Two supervised copies evict each other for ever. |
| **Take over with the first vote, if nothing has changed since the stream began** | Chosen: W2. |

The shift travels inside `round`, which workers already echoed, so a worker built at `99ee7c5` became right unchanged. Its
binary passes the overselling test against the new gateway. Version and round are added and not packed: both only rise, so
one comparison checks both.

With two copies at 2,000 calls/s on 250 ms blocks, the loser was offered 1,741 calls and then none. A call took 1.75 s
before and after the holder was stopped.

The simulation found one flaw. Two copies took the floor from each other without end while their pair waited for an ack,
since no verdict ever barred either. A stream that does not hold the floor now leaves such pairs alone. The first fix read
the pair's hold, which stays `HOLD_WORKER` if that came first; hence `awaits_ack`.

## Late votes

Votes that never depend on each other would need no rounds. But workers had been promised that they may count on a pair's
earlier votes, and a running balance would have gone wrong in silence.

The first idea was to hide the calls that are about to expire, and let them. It cannot work. The first live call is decided in
the block after the last hidden one expires, and when deadlines are denser than blocks it has expired too. So those calls must
end *before* their deadlines. They end as `stalled`, which keeps `expired` exact. A dead worker sheds nothing, because the
margin needs a late vote as evidence.

Hiding is still needed for calls in the middle of an inbox that are cancelled or expired. Offered again, each would end a round
of its own, and the pair would pass one of them for each round trip.

`workers.toml` sends 1,199,103 calls. Three runs on one shared 32-core machine had no violation, and no expiry or stall in a window:

| Run | Expired | Stalled or refused | Outage caught up in | `recovered`, outcomes/s | `end` | `calm` |
|---|---|---|---|---|---|---|
| CometBFT attesting in the next block | 90,593 | 78,681 | 15.7 s | 15,291 | 10,113 | 9,605 |
| attesting in its own block | 90,810 | 34,612 | 9.9 s | 9,141 | 9,867 | 9,350 |
| the same, a later build | 85,718 | 39,616 | 9.6 s | 9,900 | 9,860 | 10,615 |

The second run missed the 9,500 that `recovered` is meant to show, though all 79,392 calls sent in it were served. Outcomes
come a block at a time: 22,286 were heard in the second before that window, and 1,896 in its first. `calm` has no fault and
swings as widely.

## Pace

A fixed window for each pair is too small for a quick worker or too large for a slow one. Pacing by verdicts takes a round trip
of blocks for each doubling. So the gateway paces by the votes that pass through it, and stops pacing if they go elsewhere.
`BenchmarkWorker` gave 154,000 and 176,000 calls/s before, and 167,000 and 182,000 after. Its price falls on a worker that
takes many seconds over each call while running many at once: each pair then has few more than 32 in hand.

## Stuck callees

With eight dead workers and 100 KB calls, `stuck-workers.toml` refused all 215 calls of a healthy pair. It now refuses none.

"No more than is still free" halves the rest for each stuck service, so a dozen leave nothing. A reserve on top of the terms
would break the bound that the destination agreed to. So the reserve is inside the window, and a callee earns its place there
by answering. A stuck one holds one call of it: at the default terms and 100 KB, a caller's reserve outlasts about 330.

A peer that is cut off must still get its whole window, and looked the same as a stuck one, since acks were lazy. A crowded
destination now acks at once. Callers whose own callbacks are stuck can still fill the reserve.
