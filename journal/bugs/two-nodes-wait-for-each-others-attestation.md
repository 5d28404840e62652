# Two nodes waited for each other's attestation, for good

A test failed once on a very busy machine. Two validators of four had been stopped between running a block and its attestation. The one sibling that they could reach was 21 blocks ahead, and had copied its way past that block.

One sibling's word does not make a node copy while another offers its next block, and each of the two counted the other's unattested block as such an offer. Their two signatures attested nothing, and the sibling gives only the last 16 attestations.
So neither copied, and the ledger stood still. No call was lost.

A block that a peer has only run is now no offer once a later one is proved. A node that is asked for an attestation which it no longer gives sends its latest, since otherwise only a new link would bring that proof.
`TestTwoNodesWithAnUnattestedBlockDoNotWaitForEachOther` failed nine times of nine without the first change, and two of six without the second.
