# After a lost rotation, one liar could give a new node bad attestations

A model found it by reading, and a test then showed it. Peers confirm a block's statements and events, but each has an attestation of its own, which a new node checks under the root of its time.
Where the rotation to that root was damaged on every node, it stored whatever the first peer sent. Its proofs of those blocks then failed at every verifier.

The keys cannot be had from an attestation, so nothing can be verified. The node now reads every peer's copy, and joins an attestation from the signatures that f + 1 of them hold. If those are too few it
stores none, and a reader takes another node's.

Wanting f + 1 equal attestations would have lost many with no liar at all, since nodes hear from different quorums. Three sound peers of four validators always share enough signatures.
Waiting until there are enough would have let one liar keep every new node out.

The cost is that those blocks are read from every peer. With a peer lying, slow or down, the new node has no attestation for some of them.

`TestALiarGetsNoBadAttestationStoredAfterALostRotation` shows it, and I saw it fail without the fix.
