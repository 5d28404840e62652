# Keeping a webhook's offers in order, at the sender

After [four designs](bugs/webhook-offers-cross-between-copies.md), the order of offers had been left to [the service](webhook-contract.md#whether-an-offer-is-late). That is a new duty and no fix, so a fifth was tried.

## What any sender must do

Take a service that keeps only the older rules: it repeats its vote on an offer that it has had, and refuses one whose verdict it has had. A request that has left cannot be recalled.
So before any copy offers a call, each earlier one must be in one of three states: the service has had its offer, it has had its verdict, or no copy has it or will get it.

An earlier call can miss the last state in two ways.

1. **Another copy was given it.** Nothing tells a paused copy from a dead one, or which of its calls it has in hand. So the verdict must be delivered first. The tester's script had its service refuse that verdict, and yet required the next offer. No sender can do both safely.
2. **The gateway has passed it over, and the pass is not final.** A pass is a vote, and is void if the pair moves. The next copy is then given the call. So the call must be decided first, which takes a block for each gap.

## What was built

The fourth design waited for every skipped call's verdict, and sound calls stalled in that wait. Two things were new this time.

- A run's clock [stops](bugs/calls-stall-while-their-connector-waits.md) during the wait, unless the service fails a delivery.
- Only the calls that had arrived when this copy got the pair can be in another's hands. The third design found no block that dates such a move. But a pair's round grows by one when a round ends, and by at least two if it has been with another copy. The copy then reads how many calls have arrived.

One pair got 800 calls at 40 a second, with timeouts of 2 to 6 s and blocks of 250 ms. The builds ran in turn on four cores of a busy machine. These are the calls that were executed.

| | A service that does 25 a second | A quick one, with one answer of 3 s |
|---|---|---|
| Before | 711, 708, 647 | 767, 785, 785 |
| [Both ways closed](../experiments/webhook-order/README.md) | 493, 622, 549 | 587, 331, 582 |
| Before, in later runs | 609, 714, 548 | 787, 788, 770 |
| **The first way closed** | 682, 583, 535 | 787, 788, 788 |

Closing the second way makes a backlog feed itself: each gap costs a block, in which more calls expire. One slow answer then costs a quarter to a half of the next 20 s of calls, with one copy and no fault. That is worse than the disorder, so only the first way is closed.

## Cost

A copy that starts or takes over delivers a pair's earlier verdicts before its first offer there. After an outage in which 200 calls expired, a service that takes 300 ms for each verdict gets its next offer after a minute, where it used to get it at once.
A test had forbidden that wait, since the call used to stall in it. It now requires that the call is executed, and after those verdicts. Each pair's first offer also costs up to four reads.

## The second way, under rules 8

A pass of a crew's copy now outlasts its round, as a cancel does, and the ledger hides the call from every later read. **A crew's stream never offers past a call that its read shows.**
It offers the calls before the first pass, posts the passes of a whole run, and reads the pair again once those have run. So it waits for one block a run, and not for a verdict at each gap, and it works during that wait.
This is for all shared workers, whose reservations outlast a round. It needs no flag, and the PostgreSQL connector no longer has such calls to refuse.

Two details keep the wait from feeding itself. A call that was in time before the wait is not passed after it, unless it has expired. And the wait counts towards the next margin.
The first build lacked the second, and looked as good as the old one in three loads. Only `late-votes` with two copies showed that it never recovered.

These are executed calls. Each pair of runs was side by side, or in turn, on four cores of a busy machine.

| | Before | First build | **As it is** |
|---|---|---|---|
| The service that does 25 a second, of 800 | 423, 424, 507 | 466, 469, 449 | |
| The same, later | 512, 512, 516 | | 438, 474, 502 |
| The quick one, with one answer of 3 s | 787 | 787, 788 | 787 |
| `worker-expiries`, two seeds | 24,799, 23,725 | 24,430, 23,826 | 24,130, 23,512 |
| `short-partition` with two copies | 68,273 | 68,165 | |
| `late-votes` with two copies, one paused, three seeds | 12,235, 11,953, 8,654 | 4,672, 11,953, 4,701 | 8,729, 10,211, 10,342 |
| The same, 18 to 34 s after the pause | 3,266, 3,140, 3,162 | 68, 3,140, 65 | 3,221, 3,140, 3,200 |
| Both paused | 2,571, 4,326 | | 1,983, 4,813 |
| Both paused, with trips of 1.5 s and timeouts of 8 | 7,422, 5,977 | | 7,422, 7,141 |

So one overloaded pair does about 8% less, and a pair whose calls do not expire pays nothing. `late-votes` depends on which copy is paused, and single runs of it say little.

| On paper | Why not |
|---|---|
| The connector sends a rolled-back verdict for each call that it skips | A paused copy's could come after another copy had executed the call. |
| Pass only by a rule of the ledger's state, on which all gateways agree | It cannot follow how long votes take. |

## What is left

Rules 7 keep the bug, and so does a gateway of 0.7.0, so the service's rule stays. A clock that was put back had [the same effect](bugs/wrong-clock-offers-a-call-after-a-later-one.md), which rules 8 end too.

## The lost pass's test had a race

`TestACallWhosePassIsLostIsNotOfferedAfterALaterOneP13` stopped dropping transactions as soon as it had killed the gateway. But a node drops them only when it fills a block, so in 7 of 48 runs under load the pass survived.
Call 2 then expired, as it should, and the test waited for an offer that never came. It now goes on dropping for three more blocks, with the same assertion, and the pass was lost in 144 of 144 runs.
