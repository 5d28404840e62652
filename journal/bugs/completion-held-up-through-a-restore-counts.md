# A completion that was held up through a restore still counted

A tester, which was a model, found it. The network delayed a completion that booked the only berth, and the database was put back to before the booking.
The next call got the berth, and then the completion arrived. Two callers were told that they had it.

**Cause.** The check after a restore bars calls by their [fence](../connector-fence.md), and votes by `Disband`. A completion named neither.

**Fix.** It names the fence that its line picked before the flush, as a call does, and the ledger refuses it once that key is withdrawn. A completion whose row was not lost is sent again under the next fence.

**Cost.** One field in `CompleteRequest`, and one form of operation under rules 8. A page of completions makes the look-up that a page of calls does.
Rules 7 cannot change, so a gateway leaves the key out under them, and the bug stays there. One of 0.7.0 drops the field.

**Tests.** `TestL3ACompletionCountsOnlyUntilItsFenceIsClosed`, `TestEachAttemptAtACompletionNamesItsFence` and `TestACompletionPassesAFenceThatAnotherCopyHasClosed`.
