# A restored ledger waits for a block that a quorum had precommitted

A model that ran the tests again and again saw `TestRestoreGivesOutNoDataThatCannotMakeTheNextBlock` fail once, on real processes. `restore` reported success at block 14. Every node
answered reads, three logged that they had voted on a later block, and none made a block.

**Cause.** The source had stopped first, and the other three had then precommitted block 15. Their data was lost, but `last-signed`, beside their keys, was not. At its start each
repeats its precommit, so every node sees a quorum's and waits for a block that nobody has. With two such precommits the ledger went on, in twelve runs of twelve.

It is open. These were weighed, and not built:

| Idea | Why not |
|---|---|
| `restore` forgets those votes, or a node repeats no precommit whose block it lacks | After a loss of power the watermark may lack the last signed block. The precommits are then the only local sign of a block that may have been attested, and going on could undo its calls. |
| `restore` refuses such data | It sees only its own machine's nodes, and one or two such precommits do no harm. The ledger would be down all the same. |

**What an operator can do.** Restore from data that has the block. If there is none, stop the nodes, restore again from a copy that no node has run on since, and run `ferry vouch`
before starting them. The first guess was that a vouch alone would do, as the warning suggests. It did not in six runs of six, by the look of it because the first start puts the
precommits in each node's log.

**Cost:** none in speed. The halt remains.

`TestARestoredLedgerGoesOnThoughAQuorumPrecommittedALostBlock` shows the halt as an expected failure, and then checks the second remedy. It copies the data and vouches as the commands do,
and does not run them.

[Generations](../generations.md) have since ended the halt, and that test is a plain one.
