# A callee that only took longer had nearly all calls to its ledger refused, for good

An independent tester, a model, sent 40 calls a second to a callee whose delay rose to 9 s and stayed there. After ten minutes 98% were
still refused.

The gateway's limit is the pace times the usual time and 2.5 s. Where the wait is no queue, the pace is the limit over the delay, so
each round trip shrank the limit, down to eight. The gateway now compares waits under a limit. If half as many open calls take as long
as before, to an eighth, and that is over what the limit aims at, the wait becomes the usual time and the limit opens by itself.

The tester's script refused 39, 84, 72 and 37% in the 10 s spans from the tenth second, and nothing after the fiftieth. The first
refusals remain, since a rising delay is also what an overload shows. A peer whose capacity falls in step with the limit can pass for
distant, and then keeps a longer queue. `TestALimitThatShortensNoWaitEndsR8` fails without the change, and
`TestAPeerThatLosesCapacityIsNotTakenToBeFarAwayR8` guards against sudden falls.

## The same in the broker

The broker's hold on late pairs shrank in the same way. In a model with 200 calls a second, a delay that settled at 4 to 9 s was still refused 130 s later
on 100 to 256 lanes. Under rules 4 a survey in which nearly all slow receipts are late halves their pairs' open calls. If a third fewer then take as long, to an eighth,
that wait becomes the usual one and the hold ends. Those cases now end within 10 s of the delay settling.

| Tried, against a peer at twice its capacity that then loses more | Result |
|---|---|
| Conclude if the wait has not fallen | A sudden fall of capacity passed for distance. The wait must not have risen either. |
| One call fewer in each round trip, in place of half | A peer that lost capacity little by little kept pace with that, and passed for distant. |
| Halve whenever the mean wait is late | A steady overload's mean lies on that line, so its hold swung. |

Of 48 such overloads, one is still misjudged: three calls open on each of 100 lanes, and capacity that falls in step with the hold. Its queue grows until the next hold. Refusals during the
rise remain, and where the hold has reached one call a pair before the delay settles, it learns slowly as before: 65 s for a delay of 15 s on 256 lanes.
`TestR8PairsWhoseAnswersOnlyTakeLongerAreSoonLetGo` fails without the change.
