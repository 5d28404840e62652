# A node took a block that it had just copied for a second history

`TestANetworkGoesOnFromAReleasedBuildsData` failed once, on the data of `99ee7c5`. A node that was one block behind copied that block, and ended with "its ledger has two histories".

**Cause.** The first release attested another time than its blocks'. So a time alone shows a rival only for a block after the one at which the node began. The driver notes that height once a turn.
If the end of the copy and a sibling's attestation came in one turn, the attestation was weighed against the new block and the old height. A build that forced that order failed in the same way, and passed with the fix.

**Fix.** The driver notes the height before it hands its chain over to be weighed.

**Test.** `TestABlockThatAStartingNodeHasJustCopiedIsNoRivalOfItsAttestation`.
