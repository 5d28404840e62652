# A replay ran a refused row's trigger earlier than it had run

An independent tester, a model, had a row that named a missing document stand behind rows that waited for a dead peer. Its trigger ran when that peer was back, after a credit, which it paid on. After a restore it ran before the credit, and paid nothing. No release had this bug.

**Cause.** It is that of [the cancelled row](withdrawn-rows-outcome-waits-for-earlier-rows.md), by another path. The client withdraws the key of a call that it will not send as soon as it is given that call, and the connector wrote the refusal only in the row's turn.

**Fix.** Such a row gets its outcome at once. The client withdraws any other key only in its call's turn.

**Test.** `TestARefusedRowHasItsOutcomeThoughAnEarlierRowWaits`.
