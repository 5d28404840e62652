# An edit of `terms` had an honest newcomer frozen

A tester, a model, raised `payload_bytes` in a member's network file and published. An endorsed newcomer's first large call was saved, and froze its route. So did one that was approved by hand after the field was lowered.

**Cause.** A new peer sends by the terms in the member's record. The member accepted by its file, or by the copy that `member accept` had made. Nothing tied the three together. A newcomer that published higher terms before its approval could freeze the others in the same way.

**Fix.** Every record keeps the terms of the one before, and a new peer is granted at least those. Higher terms in the file still apply to later peers, and reach them on the route (R26).

**Cost.** An edit cannot lower the terms for new peers. A member that published higher terms with 0.7.0 runs `member accept` again.

**Test.** `TestNoEditOfTermsHasANewcomerSendMoreThanIsAccepted`.
