# A restart or a rotation ended a cold start's doubt

A tester, a model, put a ledger back with its bucket while the one witness was down. The ledger doubted that peer, and ran on. After a rolling restart, a second boot or a rotation, the peer returned and passed for heard. The ledger denied an executed call, and gave its index again.

**Cause.** A witness counted against the data only with a later block, by the present validators. Only the fact of the doubt outlasted a restart, so the lost block was no longer later. After a rotation it was by other keys.

**Fix.** The node notes the block and the validators at which its doubt began. A member is heard only if each block that it shows from after there is the node's own. An earlier one in its place, by those validators or the present ones, stops the node.
A node with no such note compares all that it is shown. Other retired keys may be in other hands, so their word only keeps that member unheard, as its silence would.

A second tester found that this missed a node with no note whose start is cold, which took the blocks that it had just copied for sound. Two such nodes ended the doubt for all. So every search of a fenced ledger now compares all that it is shown of its generation. Where the node knows of no doubt, a block that it cannot read is passed over, and only an earlier rival counts.

To pass the height on in reports was not built. A liar could name one early enough for stolen keys to stop the ledger.

**Cost.** A start that asks the members reads one old block for each attestation that they show.

**Test.** `TestADoubtOutlastsRestartsAndRotations`.
