# A power cut during a move halted the ledger for good

A tester, a model, cut the power while a slow bucket was being left. No call was saved again, though all disks and both buckets were sound.

The cut took the attestation of block N-1 from every node, and N was decided and copied. A node that moves signs nothing until its start is over. The start waited for N, since the archive had it, and N waited for N-1 to be signed.

No block is decided until the one before is attested. So a node that has N's decision now signs N-1 again at once, with no copy and no gate, and shows that decision to a sibling that asks for N-1.
That was not enough: the search for later blocks began again only when a block was attested, so it went on asking about N-1 after the node had run N. It now begins again then too.
A witness's proof of the node's own last block also serves as that block's attestation.

`TestAPowerCutDuringAMoveHaltsNoLedger` shows the first two.
