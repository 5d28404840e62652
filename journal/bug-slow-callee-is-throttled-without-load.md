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

Still open: the broker's hold on late pairs shrinks in the same way, though it ends by itself. With 200 calls a second on 200 lanes,
refusals ended 80 s after the delay had settled. The same comparison there needs more state and new rules, and was not tried.
`TestR8PairsWhoseAnswersOnlyTakeLongerAreSoonLetGo` shows it.
