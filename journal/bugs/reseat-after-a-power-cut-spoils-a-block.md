# A reseat after a power cut left a block that nothing would verify

An independent tester, a model, cut a ledger's power under load and reseated it. The ledger ran, but no backup succeeded, a node with a new disk never caught up, and the archive took no more spans.

A power cut can leave a node with two blocks and neither's attestation: one stored, and one only decided. The seated validators attested both, but their word counted only for the one block before the order's.
It now counts for two, in blocks that hashes have already proved, which also heals a ledger that has such a block. The new generation puts both attestations in the archive, since no copy need have them.
A store also syncs its history once it has attested what it started with, so that a second power cut cannot make the two into more.

`TestEachBlockTakesTheAttestationsOfItsOwnValidatorsAlone`, `TestAGenerationSuppliesTheAttestationsThatItsLastBlocksLacked` and `TestTheAttestationsThatAStartMakesAgainOutliveALossOfPower` show it.
