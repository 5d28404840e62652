# Which validators prove an old block, and whose archive it is

## The problem

Independent testers, all models, gave each node a directory of its own. After two rotations, or a reseat and a rotation, a sound archive could no longer be restored.
Three parts of the code each guessed which validators had attested a block, from the sets that the machine happened to know. Our tests shared one network file, which knew them all.

## Hashes first, and then the ledger's own rotations

A machine's files only say where trust starts. `catchup.Succession` names a block's validators from the state's rotations and from blocks that hashes have proved. Nodes, backups and restores all use it.

| Option for a checkpoint whose signers the machine does not know | Why, or why not |
|---|---|
| Keep every set in the anchor | A machine that was off, or that joined later, still lacks some. |
| Believe the set that the checkpoint's state names | No block commits to the state, so any node could forge both. |
| Follow the rotations from the first block | A reseating breaks that chain, and retired keys could forge it. |
| **Go back by hashes from a block of the known set, to the rotation before the checkpoint** | Chosen. It needs no state, and works on archives that exist. It reads every block of that set's term, but only if the site was lost before the next set's first checkpoint. |

The first version went back only if too few known keys had signed. A test that rotated one key at a time failed with it: most signers were known, and the attestation still was not. It now goes by the attestation.

## Two ledgers in one folder

| Option | Why, or why not |
|---|---|
| Name the folder by the network | Nodes of the last release go on writing the old name. |
| Refuse a folder that has another owner's mark | One faulty node could plant a mark, and halt a ledger with off-site blocks. |
| **Let each validator mark its own tag, and delete only what is known to be the ledger's own** | Chosen. Names never collide, so both ledgers can be restored. |

The same mark says that a validator has moved to another place. It names that place, since an operator may copy the old one there, marks and all.

## What a reader cannot tell

A reseating names its own validators, so a forged generation looks like a true one whose keys the machine lacks. Readers used to pass over both. They now refuse both, and the operator names the generation.
A generation in which only too few known validators have signed has shown nothing to anybody, and is still passed over.

An earlier generation may have later blocks than the next one's base, after a vouch or an accepted loss. So height cannot tell a rehearsal from a recovery, and time does: an abandoned history makes no block once its successor has begun.
