# Pacing a worker that has many pairs

The stall limit runs for the first call of every pair at once, and a stall voids its pair's other votes. So a worker makes progress only if it comes
back to each pair within that limit. A window for each pair lets the time of that lap grow with the number of pairs.

The gateway cannot tell a worker that takes calls one at a time from one that takes long over many at once: both are silent at first. So the work is shared.

- **The gateway** bounds a stream's unanswered offers by what its worker answered in the last sixth to third of the stall limit, plus 32. A pair may
  take what is free, may claim an equal part, and may always have one offer. That alone keeps a worker that answers in order within the limit, as long as
  it can answer one call of each pair in that time.
- **The worker** knows its own pace. Go's `Work` reads offers ahead, drops those that a new round replaces, takes pairs in turns, hands the handler one
  offer at a time, and sends votes every 50 ms. Now and then the caller that has waited longest goes ahead, so one lane does not wait for 256.

| Option | Why not |
|---|---|
| A hard window, with no offer outside it | A worker with a slow call on each of 256 lanes would have 32 in hand, and the rest would stall. Calls that it leaves unanswered would stop all pairs. |
| Divide each pair's first 32 by the number of pairs | A pair's own count is read just after it answers, so each lap would still be longer than the last. |
| Steer the window by the answers' delay | It needs the worker's least delay, which one quick refusal spoils. |
| Callers take turns, and then their lanes | A caller of 256 lanes would wait 256 times for each long run of a caller of one. |

These fell to the arguments given, and were not built.

It costs two kinds of worker. One that is slow and concurrent on few lanes begins with 32 calls in hand in all, where it had 32 on each. One with a high fixed
cost for each run gets shorter runs on many pairs.

A worker with more waiting pairs than it can answer in the stall limit loses the first call of some, by the ledger's rule. One that also answers every
stale offer in order, as the manual says not to, can still spend its time on void votes until the backlog has shrunk.
