# Cancels, greetings and thaws summoned no relay

**Found by** an independent tester, a model.

**How it showed.** With the relays on duty cut off, a cancelled call was executed, a first long call was refused for minutes
(`first-long-call-summons-no-relay`), and a call stayed open after a thaw (`thaw-summons-no-relay`).

**Cause.** Only a missing receipt was urgent, and the roll looked at a peer only after a new segment.

**Fix.** An unacked cancel or unanswered greeting summons every relay. A peer need not ack either, so the rounds come ever more rarely. That costs
needless summonses for a cancel that was carried and has had no answer. A thaw has the roll look at its peer. Rotations and raised terms on a quiet
route still summon one relay at a time, since they go to every peer at once and are seldom acked.

**Test.** `TestR16AGreetingAndACancelPressUntilTheyAreAnswered`, `TestR16EachCancelSummonsEveryRelayAndThenEverMoreRarely` and
`TestR16AThawHasTheRollReadWhatThePeerOwes`.
