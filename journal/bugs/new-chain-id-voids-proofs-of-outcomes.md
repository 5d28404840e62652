# A restart under a new chain ID voided the proofs of a Cosmos chain's outcomes

An independent tester, a model, restarted a chain from an export under a new ID. Calls flowed again, but no proof verified, whether its outcome was
from before the restart or after.

No header of a chain proves the state that it exports, and the rotation to the new ID is made in the new chain. So only the new chain's headers
attest the last blocks and that rotation. The old root refused them for their ID, and the new one for their height. Keeping an old header in the
export cannot work, for the same reason.

`verify` now also tries a proof without those two checks. The same keys may serve a test chain, so such a proof counts as one by retired
validators does: it needs the ledger's confirmation or `--trust-retired`. Routes never take it. If the validators changed too, `--root` names the new root.
Under rules 4 the module keeps the new chain's header for that rotation, so that proofs outlast later changes of validators.
All of this works for chains that have already restarted.

`TestTheSameValidatorsProveBlocksUnderANewChainID` covers the verifier and the kept header, and
`TestAProofFromAcrossARestartNeedsTheLedgerOrAFlag` the command.
