# A route stays shut if every copy of a rotation's block is lost

The manual admitted it, and a model that listed the known bugs raised it again.

**Cause.** A peer takes new validators only on the attestation of the former ones, which is in that block. They delete their keys once it is synced.

**Why no fix is possible.** With the attestation and the keys both gone, the ledger can show nothing that a thief of its address could not. A peer that believed it would believe the thief. So the peer's admin must give that word, with `peer trust`.
A node that lets go of the block keeps its proof apart, so this takes the loss of every node's copy and the archive's, before the peer has taken the rotation.

The block of the present encryption key is a milder case, since the ledger's own admin can state a new key with `ferry admin reencrypt`. Nodes could do that unasked, which was not tried.

**Test.** `TestARotationCanBeProvedToAPeerThoughItsBlockIsLost`, as an expected failure. None shows the encryption key's case.
