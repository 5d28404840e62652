# Blocks dated before the genesis time proved nothing

An independent tester, a model, found it. The machine that ran `init` was two hours ahead. The ledger was put back, and ignored its peer's proof of a later block.

An attestation from before the genesis time is taken for an earlier ledger's, and nothing kept a ledger from dating its blocks so.

A node with no block now waits for that time, and says why. Dating the block ahead would have put every deadline out.

`TestNoFirstBlockComesBeforeTheGenesisTime` shows it.
