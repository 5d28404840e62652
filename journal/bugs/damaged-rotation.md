# One damaged rotation stopped calls, hid later blocks and kept new nodes out

An independent tester, a model, flipped one bit in the block of an old rotation, on a ledger's only node or on all of them through a restore. Three things followed.

- At the next change of its encryption key no call or receipt reached the ledger. The announcement needed the last eight rotations, though every peer had taken them.
- Once the archive took holes, the sound blocks of those validators were dropped, and then could not be read, since each read checks the attestation.
- An empty node never answered, because no peer could name the root of those blocks.

Each waited for a proof that was "being fetched" for good. `Keep` now says when its search has found no sound copy anywhere, and each goes on without it.
The announcement starts after that rotation, and grows again if the proof comes back. An archived block is taken on its pinned digests. A copied block is taken
on the word of f + 1 peers, and [so is each of its signatures](liar-spoils-attestations-after-a-lost-rotation.md).

A peer that never took the lost rotation needs `peer trust` and `reseal`. Nodes whose attestations of those blocks differ do not archive them, and keep them.

The tests are `TestR19PeersLearnANewKeyThoughAnOldRotationIsDamaged`, `TestALostRotationHidesNoOtherArchivedBlock` and `TestAnEmptyNodeCopiesTheBlocksAfterALostRotation`.
