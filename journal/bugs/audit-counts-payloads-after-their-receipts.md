# The audit counted a payload against its window after its receipt had come

A model that ran the audit's default schedule found it. The judge reported R8 in four runs, and in the two that were traced the excess was exactly the calls whose callbacks came a block after their receipts.

The judge was wrong, and the broker is unchanged. R8 said at `f61d537`, as now: "A receipt frees its call's place. An outcome that waits for its handler still counts against apps." An outcome has
a result and no payload, and that release's broker counts it so. The judge could not see receipts, and counted the payload until the outcome's block.

No event names a receipt's block, but the seals date it. A listing gives the destination's block that decided the call. The receipt is in no segment of an earlier block, so it had not come
while the source's seals acked only those. A block that saves a call seals it, and so states its ack. The audit already read every block's statements, to compare nodes, and now keeps the seals.

- A payload counts until the first block that can have had its receipt, and the result from then until the outcome, for no more than the payload. The count of calls is checked as before.
- Where a history has no seals or no listing for a call, the payload counts until the outcome, as before.
- The bound is early if the destination sealed a receipt late, or the source took only the first of a block's segments. Of 106,087 look-ups of open calls in one default run, it was early for 19 and late for none.

Holding the payload's room until the callback would have satisfied the old judge. It changes blocks' results, and refuses calls for bytes that neither ledger still holds.

**Cost:** nothing.

`TestOnlyAReceiptFreesAPayloadsBytesR8` has a window that is overrun because the receipt came or was made one block later, by one byte of a result, and by one call. Its cases within the window were seen to fail with the old check.
The judge's earlier cases for R8 are unchanged. Two bugs were planted in the broker with a build overlay, byte windows doubled and a call's own size left out, and `TestPromises` reported R8 for both.
