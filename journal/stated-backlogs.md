# The destination states its backlog

## The problem

Two parts of a source each guessed from delays whether a peer was overloaded: the [gateway](refusing-early.md) and the [broker](fan-in.md). They had the same estimator of a usual delay, and the same
experiment to tell a queue from distance. The broker's copy was in consensus state, so tuning it took a version of the rules.

A delay cannot say why it is long. So a callee whose delay rose had its calls refused, [slow callbacks made an outage look like an overload](bugs/slow-callbacks-make-an-outage-an-overload.md), and
the gateway needed trial calls to learn which of a peer's services were slow.

## The design

Each party states the queue that it holds, and only the gateway judges.

| Where calls wait | Who knows | How it travels |
|---|---|---|
| In the source's outboxes | The source's broker | A notice in its block |
| In the destination's mempool, or behind that at relays | The destination's proposer | A rider in its block, and then a flag in the message below |
| In the destination's inboxes, for room or for a slow handler | Its broker | A message in a segment that is cut anyway |
| For a worker | The worker's gateway | An operation, and then the same message |

The broker keeps nothing of this between blocks, but for the time of a worker's last such operation. It counts from the pairs that the block has tried, so it reads no other.

The mempool's flag is needed even when CPU is plentiful. A proposer takes little more than a block of deliveries, so the inboxes never show more than about a second of any backlog.

The ledger could not tell for itself that a worker is behind. A worker that takes 10 s over each of a thousand calls at once leaves the same state as one with a queue of 10 s. The gateway says *swamped*
only while the worker's runs are as long as it takes, since a limit would otherwise shorten the runs and lower the pace that it follows.

## Options

All three were built, and run in the model of `admission_test.go`: one source, and a peer that carries 400 calls a second. [The experiment](../experiments/overload) has the commands.

| | Delays, as released | Credit for each receipt | **A limit on open calls, once a long queue does not drain** |
|---|---|---|---|
| Offered 1.1 times: most lateness at first, and later | 7 s, 3 s | 3 s, 3 s | 6 s, 2 s |
| Offered twice | 9 s, 3 s | 7 s, 3 s | 7 s, 2 s |
| Offered ten times | 63 s, 3 s | 45 s, 3 s | 36 s, 2 s |
| Use of the peer in those | 100% | 100% | 100% |
| Refused in a falter of 4 s | 0 | 144 | 0 |
| Refused after a minute's outage, at 75% and 90% of its capacity | 0 | 8,600 and 16,800 | 0 |
| Refused while the way grows from 2 to 17 s | 14,177 | 0 | 0 |
| Offered twice on that way: lateness, and use | 4 s, 100% | 5 s, 81% | 2 s, 100% |

The credit rule is twelve lines: after three long queues in a row, each receipt earns half a call, or 9/8 once the queue is short. It lost because it refuses a backlog that would have drained.

Keeping the rule in the broker was not built. Each refusal there is signed, carried, voted on and stored.

## Rare callers

Services that had hardly called used to be spared until they had three quarters of the limit. They now pass until the queue is about twice its usual length. Floods get nothing above the limit, so
that happens only if the rare calls alone are too many. With 50 floods, and rare calls at 90% of the capacity, none of those is refused.

## What I got wrong

- I let the calls that came before a limit steer it. Their queue took the limit down to a fifth of what a long way holds, the peer fell silent, the limit lapsed, and the flood came in again:
  76% use, and calls 27 s late. Smaller steps and a better first limit each changed nothing. Waiting for those calls to pass cured it.
- A limit ended as soon as the queue was short and nothing had been refused. At 1.1 times the capacity it then lapsed over and over, and calls were 6 s late. The queue must now be gone.
- A queue that has filled its service's share cannot grow, so it never looked overloaded. Calls that the share refuses now count as growth.
- Unsealed calls all counted as waiting, until some came to wait for [room at a stuck callee](inbox-room.md). Those would have got the peer's other services refused.

## Cost

The code did not shrink. The gateway's rule was 391 lines and is about 350. The statement adds about 270, and the broker's 200 stay in `old_lag.go` until rules 4 goes.

## Still open

- **A slow link.** Calls that relays cannot carry are in nobody's queue, and the source cannot tell them from distance. The released gateway did refuse those. Now only windows and deadlines bound them.
- **A worker that states no concurrency** is never called swamped, for the same reason.
- **Under rules 4,** at either end, only the broker's hold on late pairs applies, and that allows each pair one call.
- **The onset.** A step to k times a peer's capacity makes calls up to 4(k - 1) s late, since a round trip and two blocks pass before the queue is seen to grow. Doing better would mean refusing bursts.
- A block asks a quarter of its steps' worth of held pairs. Each of any others counts as one held call, so the rest of its calls can pass for waiting while blocks are full.
