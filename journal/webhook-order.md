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

## What is left

The second way is a known issue, and the service's rule stays for it. It could be closed for one block a run, and not one a gap, if a pass that is in a block outlasted its round. That needs new rules, and a gateway that holds a run until its passes are final.

## The lost pass's test had a race

`TestACallWhosePassIsLostIsNotOfferedAfterALaterOneP13` stopped dropping transactions as soon as it had killed the gateway. But a node drops them only when it fills a block, so in 7 of 48 runs under load the pass survived.
Call 2 then expired, as it should, and the test waited for an offer that never came. It now goes on dropping for three more blocks, with the same assertion, and the pass was lost in 144 of 144 runs.
