# `restore` overlooked a running node's last block

An independent tester, a model, found it. A node had signed a block and lost its attestation in a crash. It was asked, and the order made another block at that height.

Only attestations counted.

The command now refuses on any sibling's word that it has a later block, unless `--without` names that node.

`TestARestoreHeedsASiblingsBlockThatHasNoAttestation` shows it.
