# A replay ran a trigger earlier than it had run

An independent tester, a model, had a cancelled row stand behind one that waited for a dead peer. Its key was withdrawn at once, and its outcome written only when the peer was back. A credit came between, and the row's trigger paid that on. After a restore the replay ran the trigger [at the withdrawal](trigger-on-an-unsaved-row-is-replayed-late.md), before the credit, and the money was collected again. No release had this bug.

Either the withdrawal must wait for the row's turn, or the outcome must not. The first would let [a cancelled row run](cancelled-row-in-line-is-executed.md). So the outcome is now written as soon as the key is withdrawn. It could always overtake the outcomes of earlier rows.

That left a race, which the tester's script met in a later run. The first cancelled row's refusal ended the chain between another's withdrawal and its outcome. The next chain read one row, and waited for the peer. Such a chain now reads all its rows at once, and any other reads on once its first rows have waited 15 s. `TestAWithdrawnRowHasItsOutcomeThoughItsChainEndsFirst` shows it.

What is left is the moment between the two. If the connector dies or the database hangs just then, a later block's event can be applied first. A row that ends in a `CONFLICT` has no withdrawal to date it at all. In both cases [new calls now wait](new-call-spends-what-a-lost-call-has-taken.md) while what the trigger had paid is unbooked.

`TestACancelledRowHasItsOutcomeThoughAnEarlierRowWaits` shows it. The tester's script waited for the trigger to pay, which it no longer does before the restore either. Its mended copy requires the same books before and after.
