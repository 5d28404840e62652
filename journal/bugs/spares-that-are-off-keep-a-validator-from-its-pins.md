# With two spares off, three validators of four served no app

An independent tester, a model, brought back a validator that had missed archived blocks, while another and both spares were off. It voted, but never answered, so the gateway lacked its third witness.

It [wanted three siblings](three-of-ten-vouch-for-a-false-span.md) to vouch for each span, and two ran. It would have read the archive back instead, but only if too few were silent ever to vouch.

It now also does so when the siblings that answer are one short. Those blocks commit to each other and lead to its own, so it takes nobody's word. Since the silent may yet vouch, it calls no span lost on that way, and takes none of rules 1.
A node that keeps every block likewise goes without those that all these siblings lack, and takes them back from the archive. Taking two validators' pins would have been quicker, but a proof of a seat says nothing of who else lies.

It costs one reading of the missed spans, where a node would have waited for a sibling. A validator that missed spans of rules 1 still waits.

`TestAValidatorGetsItsHistoryWhileAnotherAndTheSparesAreOff` shows it, and I saw it fail without the fix. `TestTooFewSiblingsSettleNothingThatTheBlocksDoNotProve` guards the two limits.

## When the archive cannot stand in

A second tester, a model, got the same halt with one spare off or two, in three ways. With no empty blocks the node never came to have a block that starts a span, from which to read back. Or one old object was lost, or the archive was down.

So two validators' pins now do after all, and their proofs of old blocks too. A node that is level knows the present seats, and under a third of their holders lie, whatever the spares do. Each seat counts once. A node that is behind still wants three.

It costs nothing, and needs rules 3 for the proofs of seats. An archive that is down still keeps such a node from answering, for [another reason](false-blocks-outlive-a-copy-of-the-state.md#where-the-next-block-says-nothing).

`TestTwoValidatorsOfFourGiveAThirdItsHistoryWithoutTheArchive` shows it, and I saw it fail without the fix. `TestAValidatorAndASpareVouchForNoSpan` and `TestOnlyANodeThatIsLevelKnowsWhoIsSeated` guard its limits.
