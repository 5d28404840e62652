# Many lost rows with the app's keys stopped their service

An independent tester, a model, found this in [the replay of such rows](own-keys-get-outcomes-in-any-order.md). A failover lost 20,000 rows on 8 lanes, which the app itself had entered. Their replay took about 90 s, and a sound incoming call stalled.

**Cause.** Each outcome took two transactions and a hand-over between pairs, only to become a stray.

**Fix.** An outcome with no row runs none of the app's code, so it cannot make the next one's row. `ferry.replay_strays` makes strays of up to 256 in a row, across pairs, in one transaction.
It stops at any other event, and at one that waits behind another of its pair. The tester's call is now executed after 1.7 s, and all strays are there after 3 s.

**Cost.** Events that do run code, and lie before the last lost outcome, are still replayed one at a time.

**Test.** `TestAReplaySetsARunOfStraysAsideAtOnce` counts the transactions, and has a trigger's row among the strays.
