# A recovery begins a generation

## The problem

A vouch named a time and no block, and a restore named nothing. The same keys signed before and after, under the same chain ID. So each part of the
engine had to guess which history a message was of, and catch-up did not try. Models that had written none of the code showed this on real processes:

- With one true node, two empty ones and one that came back with a longer false history, the empty nodes copied the false one. True calls vanished, and the true node exited.
- A node that had just copied the true history took a false decision, and halted the ledger.

Three known halts had the same cause: [false precommits](bugs/false-precommits-halt-the-true-history.md), [a precommitted block that the data lacked](bugs/restore-halts-on-a-precommitted-block.md),
and [a last block without its votes](bugs/restore-takes-data-without-its-votes.md).

## The design

A generation is a number, a base block's height and commitment, and the time of the last vouch.

| Where | What it does |
|---|---|
| The mesh | It is mixed into the settings, so nodes of two generations never link. They swap one introduction instead. |
| Consensus | The chain ID comes from the settings, so old votes are invalid. The first block begins an epoch, and needs no parent's precommits. |
| The history | The first block has a statement that names the generation. That tells it from a left history that went on from the same base. |
| Catch-up | Only nodes that last greeted alike are asked or served. Blocks up to the base are proved by their hashes before any is taken, so one holder is enough, even of a base that is not attested. |
| The search for later blocks | The engine dates the first block after the vouch. So a block dated earlier is provably not of this generation, whatever the clocks say. |

With no recovery the settings, the blocks and the files are as they were.

## Options

| Question | Chosen | Turned down |
|---|---|---|
| Where does the name go? | The settings, and one statement. | In the attestation, which would make every sighting exact. A peer on the last release could then not verify a recovered ledger. |
| How does a node that missed it learn? | From over a third of the seats, by their proofs of possession. | Only from the operator: every new disk would then need a command, for ever. From one node, under the admin's signature: that key is not on the nodes' machines. |
| How do machines agree? | A restore's name follows from its source, so they agree unasked. A vouch's has its time, and is passed on. | A vouch's name without the time. Two vouches for one backup would be one generation, and the first one's false nodes would count. |
| Which of two is the later? | By the vouch, then the base, then the number. | By the number. A false history may have been recovered more often, and a directory that is put back has forgotten that. |
| What names a block that is decided and not yet run? | The command runs it, as a start would. | Its manifest's hash, which a node that copies cannot check. |

A restore must lose no block that the old design would have found. A node elsewhere may hold the only copy of the next block, with its attestation lost. It used
to pass that over the mesh. Now its introduction holds the restored nodes at the base, with no proof. A liar can so hold up a restore until it is stopped, but never a vouch.

## What went, and what stayed

Gone are `rivalOf` and `precedes`, which took the older of two blocks for the true one, the guess of which votes to forget (`Outruns`), `LacksVotes`, and the
guesses about a block that was yet to be run. True data beside a false archive now always takes a vouch.

I first meant to delete `Seeded`, `continues` and `isForsaken` too. They also guard the case with no recovery, where most disks go back unannounced and the one
true node returns. Without them it would run a false block on the last true copy. They stay.

A peer keeps only an attestation, which names no generation. So a false block that is dated after the vouch is still disowned by its name, and takes a second vouch
if no node had been shown it. Moving the vouch's time past such blocks would need no list, but would put the ledger's own time that far ahead.

A [false history's clock](thaw.md) can still freeze a mended peer a second time. Ending that takes the generation in each seal, and relays of the last release refuse a longer seal.

It is not smaller. Without tests, about 300 lines went and 1,100 came. Most of the new ones choose a generation in the commands, or pass it to nodes that missed it.

## Proofs of a history that was left

The same keys sign both histories, so `verify` accepted a proof from the false one for as long as its signers stayed in office.

| Option | Why, or why not |
|---|---|
| Rotate the validators at each vouch | It is the only cure for a reader that is offline, so the manual advises it. But it needs the admin, and every true old proof would then need the admin's key. |
| The validators name their generation's base and time | They know only the last generation, and a false block may be dated in the future. A simulated ledger has no generations. |
| They compare the block's time with their index | It reads no block. But two histories of a ledger that is ahead can have the same times. |
| **They compare the attested commitment with their own block's** | Chosen, since it is exact. Anyone may ask, so a node reads only a block whose attestation it is shown, and one at a time. |

It costs `verify` one more round of requests. A true proof whose block no node can read now needs `--validators`. Nodes of the fourth release ignore the question, and count as saying yes.

## A claim at the first block

One lying validator can keep a new ledger from block 1, by claiming blocks or by staying away. To let a quorum of empty nodes outvote it would also begin a second history beside the one node that has kept its disk, so
that stands in the fault model. The others used to remember the claim until they restarted. They now drop it once that node reports no block and no watermark.
