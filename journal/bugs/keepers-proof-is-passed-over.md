# A ledger in doubt passed over its keeper's proof, or replaced it

A tester, a model, put a ledger back with its bucket after a call that no relay had carried. Only a keeper that was down had its block. The ledger ran on in doubt, and restarted or rotated its keys. Once the keeper was back it passed for heard, and the call was denied.

**Cause.** A keeper shows the first handover from the height that it is asked for. After a restart that was the present one, which is past the lost block. And the ledger told the keeper its new list as soon as it could, having weighed the old one only from the last rotation on.

**Fix.** A search that may end a doubt also asks from the first block of each of the last nine sets of validators. No node tells a keeper that it has not heard, so a stand-in gets the list. Both are at the ledger that asks, and so work with a keeper on 0.7.0.

To ask from where the doubt began would be one request. But a node that is new, or has booted without its note, does not know that height.

**Cost.** At a cold start each question takes one more request on its link, and one for each of up to eight rotations. It was not measured at full size. That left [two more ways](start-replaces-the-keepers-proof.md).

**Tests.** `TestAKeepersProofOutlastsARotationAndARestartInDoubt` and `TestAnUnheardKeeperKeepsItsListUntilItIsHeard`.
