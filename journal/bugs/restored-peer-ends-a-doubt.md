# A restored peer's word that it had taken more passed for a denial

A tester, a model, put a ledger back with its bucket, and restored the one peer that had executed its last call. That peer had its cursor and no attestation. The ledger took it for heard, and gave the call's index to another.

A search that had gone on dropped every such word, since the ledger may have made segments after the search's tip. But a peer that took one of those shows a block after the tip. So a node in doubt now drops the word only beside such a block, or one that its root cannot check.

The cost: a peer that takes a segment during a doubt, and then loses its attestations, stays unheard until a restart or `ferry proceed`. Safety comes first.

The word was compared by segment number, which [was not enough](restored-peer-vouches-for-other-segments.md).

**Test.** `TestAPeersBareWordThatItHasTakenMoreKeepsItInDoubt`.
