# A peer that falls behind

This now applies only to a peer that [states no backlog](stated-backlogs.md).

## The problem

In `fan-in.toml` twelve sources send 30,000 calls/s to a hub that decides 20,000. Their windows are sized for an outage, so nothing
was refused, and the queue grew for as long as the load lasted.

## Options

| Option | Why not, or what it gave |
|---|---|
| Refuse when the oldest open call is old | Not built. A stall and a partition look the same. |
| The destination says that its blocks are full | Not built. It needs a new message, and misses a peer that is short of CPU, whose queue is not in its state. |
| Cap the route at what it answers in a few seconds | Not built. The hub serves pairs in turn, so under a cap on their sum each pair's queue wanders, and the tail stays long. |
| **Time receipts, and hold each late pair to its own pace** | In use, in `broker/lag.go`. |

A call's record notes how many were ahead of it on its pair. That number over its receipt's age is the pair's pace. Limits are
enforced only while the route's receipts are slow *and* its queue grows, which a recovery from an outage does not show.

One run each of `ferry bench scenarios/fan-in.toml`, on a shared 32-core machine. The floor is about 3 s.

| Excess of saved calls | Before | After |
|---|---|---|
| Sent from 35 to 45 s: p50, p99, max | 20.0, 29.0, 34.0 s | 2.0, 3.0, 4.0 s |
| Sent from 3 to 13 s: p50, p99, max | 4.0, 12.0, 21.0 s | 3.0, 10.0, 17.0 s |
| Refused from 35 to 45 s | none | 33.7% |
| Outcomes a second then | 17,300, with a stall of the disk | 19,950 |

The quiet source had no refusal, and its slowest call took 3.5 s. Seven ledgers at 4,200 calls/s, with two cut off for 60 s and
the hot pair stalled for 25 s, refused nothing.

## What failed

The peer first stayed behind while an eighth of its receipts were *late*. The limits aim just under that, so in a steady test they
lapsed every 20 s and the queue came back. They now last while they refuse something.

The least slow delay and the least late age were first 1 s and 4 s on every ledger. But ages come in whole blocks. With 2 s blocks,
a receipt that just misses one goes from 2 s to a little over 4 s, which was both slow and late. Any growth of the queue counted too,
and chance gives three rises running. So a healthy route could be refused. One run of `peak.toml` refused 8 calls, with no cause recorded. A traced
run of the same build refused none, but took one peer to be behind: ages had gone from 2,306 to 4,057 ms, and its queue from 209 to 215.
The bounds are now in blocks, and growth must exceed
chance. After that change `fan-in.toml` again refused 33.7% from 35 to 45 s, and settled 19,950 calls a second.

## Still open

- The first ten seconds. An overload cannot be told from a burst until it has lasted, so 2% of the run's saved calls took over 10 s.
- A pair may always have one call open. A peer that is overloaded by very many pairs with one call each is held by the
  [gateway's limit](refusing-early.md), and otherwise only by its windows.
