# A last block of the first release was taken on one node's word

It was a known limit. At the upgrade from the first release, a block that one CometBFT node alone held was copied from it, with a warning, and a faulty
holder could change its writes and events. That release's attestation covers no events, its digest of writes cannot be checked against the log, and it showed a block as soon
as one node had stored it. So such a block can be neither believed nor dropped, and this build cannot run it again.

An earlier look stopped there, since refusing seemed to stop every upgrade whose nodes had stopped at different heights. But that release states a digest in every block that writes, and the
statements are attested. A block with none wrote nothing, and so had nothing to report. A node now takes that from one holder, with a time between those of its neighbours. Once gateways
and relays have stopped, the last blocks are of this kind.

Any other block needs over a third of the nodes, as every copy does. Before, two liars of seven were enough too. The nodes wait, and name `ferry restore`.

The cost is that step, if the nodes were stopped in the middle of work and one got further than the others. The operator then chooses whom to trust, and nothing can check that choice. A faulty node
can force the wait, but this one start already needed every node.

With the first release's own binary, and three nodes put back by 48 blocks: when those held a call the ledger waited, and after `ferry restore` had that call and took more. With idle blocks only, it went on by itself.

`TestTheOnlyHolderOfABlockOfTheFirstReleaseCannotChangeIt` shows it. `TestMigrationGoesToTheHighestNode` wanted a block with work taken from one holder, which is this bug, and its last block is now idle.
