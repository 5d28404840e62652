# A validator that was put back to between two rotations never caught up

An independent tester, a model, found it once each node had a machine of its own. The node logged that too few validators were in office, and a ledger that needed it stayed halted.

**Cause.** A node that names another set counted as merely behind only if the network file listed that set, or the anchor had its rotation's height. A node's own anchor has no height, and only the admin's file lists rotations. So the node did not count its own seat.

**Fix.** A node is also behind if more validators than may fail name the anchor's set at its height or a later one. Storing the height, as the tester proposed, would not help the anchors that earlier releases stored, nor those of `ferry trust`. **Cost:** none.

The tester also suspected that a rotation between hearing the nodes and judging their words looks like a fork. A test bore that out, and the reader now asks again.

**Tests.** `TestAValidatorThatIsBehindUpholdsTheSetInOffice`, and `TestARotationBetweenHearingAndJudgingIsNoFork`.
