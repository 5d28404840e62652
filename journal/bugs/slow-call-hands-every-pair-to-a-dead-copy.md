# One slow call handed every pair to a dead copy

An independent tester, a model, restarted a gateway and its one shared copy, and then made a call of 2 s. Nothing was served for 30 s, and that call stalled.

The worker's earlier life still counted as another copy, so the live one was taken out as hung. A summons never takes out the last copy, and the live one sat out until its call was decided.

A slow or silent copy now [gives way only after the others have been summoned](../dead-copies.md), in the same block, and stays if none answers. A last copy that does not answer gets a plain `Leave`, which brings back those that sit out. The cost is that a copy which has just joined a crew with copies elsewhere is not taken out as hung for four blocks and a second.

`TestASlowOrSilentCopyGivesNoPairToTheDeadW5` and `TestACopyThatSitsOutComesBackOnceTheLastIsFoundDeadW5` in `internal/gateway/offer` fail without the fix.
