# A command believed a liar and a node that was cut off

An independent tester, a model, had `admin show` leave out a final change. A liar and a cut-off node gave an old block, a third node was paused, and the fourth alone was not enough to raise the floor of a first read.

A node that claims a later block is now asked for its attestation, which is proof enough unless a quorum lacks that block. The command then fails until a second node has the block. This costs a first read one round trip when the nodes' heights differ.

`TestS2OneAttestationOutweighsALiarAndANodeThatIsCutOff` shows it.
