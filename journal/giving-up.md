# Calls that are given up before their deadlines

## The problem

At full size 8,000 calls stalled at workers that answer within 200 ms, and 2,359 did in the brief's partition. The first guess was the stall limit. But those payments had timeouts of 10 s under a limit of 30, so no limit ever ran out.
They were [passed](passes.md), or given up by the ledger's margin (W4), and both end as `stalled`.

On a pair whose deadlines are closer together than its blocks, one of four things must give:

1. Calls are decided in order.
2. None is executed after its deadline.
3. None ends before its deadline, unless its service is to blame.
4. The pair recovers from an expiry.

A call that no vote can reach holds its pair until it expires. The block in which it does is past the next call's deadline too, which voids the votes behind it, and so on. Ferry gives up the third.

## What was tried

These are executed, expired and stalled calls. Each is one run on four cores of a busy machine, beside the others of its column. `slow-surge` and `short-partition` are in [experiments](../experiments/stalls/README.md).

| Seed 1 | `slow-surge` | `short-partition` | `worker-expiries` |
|---|---|---|---|
| As it was | 49,275, 378, 1,050 | 67,368, 10,156, 2,067 | 24,651, 3,064, 2,038 |
| Every call waits for its deadline | 53,938, 1,396, 0 | 53,925, 24,402, 0, and it never recovered | 22,646, 7,129, 0 |
| **Only the gateway gives calls up** | 54,781, 680, 319 | 67,419, 10,115, 2,057 | 24,509, 3,436, 1,818 |

| Seed 2, with a later admission | `slow-surge` | `short-partition` | `worker-expiries` |
|---|---|---|---|
| As it was | 55,811, 31, 168 | 73,301, 2,372, 572 | 23,155, 3,791, 1,944 |
| None is given up until 32 of its pair have expired | 60,819, 1,031, 40 | 74,469, 2,400, 282 | 20,415, 6,118, 754 |
| The same with 128 | 54,711, 549, 0 | 74,615, 2,365, 76 | 19,997, 6,786, 205 |
| As it was, on a later build | 59,425, 121, 327 | 68,383, 3,223, 598 | 22,854, 3,911, 1,955 |
| **Only the gateway gives calls up** | 54,530, 65, 2 | 73,687, 2,411, 532 | 22,757, 3,693, 1,575 |

Waiting removes the word, and rolls back more calls: a seventh fewer were executed in `worker-expiries`, in both of two seeds. So it was not chosen.

| On paper | Why not |
|---|---|
| Call them `expired` | That would be false (R3), and four independent checkers say so. |
| Call them `failed`, with a code | It blames the service no less, and apps that send a stalled call again would stop doing so. |
| A new reason | That is the true word. But peers, gateways, proofs and connectors of 0.7.0 know no further one, so it needs a feature of routes and a release of its own. |

## What was chosen

Two parties gave calls up. The ledger guessed a margin, and gave up even a pair's last call without an offer. The gateway measures how long votes take, and always tries the call with the most time left.
Under rules 8 the ledger leaves it to the gateway, while one that times its worker is at work, and [its passes count](bugs/expiring-backlog-voids-every-pass.md). In `late-votes` 9,334 calls were then executed, against 6,767. In two seeds of `slow-surge` 5 to 8% fewer were, since more were refused, and in one 11% more.

One run of `worker-partition` then stalled 1,072 of 755,000 saved calls. `surge`, `outage` and two seeds of `payment-run` stalled none.

The rest is [still open](bugs/calls-near-their-deadline-stall-unoffered.md).
