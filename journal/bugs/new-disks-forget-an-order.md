# A member that replaced its disks forgot another ledger's order

A tester, a model, paused three validators and reseated the ledger on the fourth. The other member then replaced its disks, one at a time. The three woke, reached that member, and confirmed calls that the ledger lacked.

**Cause.** Nodes lent each other handover lists, but no orders. Backups and the archive get only what is lent.

**Fix.** Orders are lent too, without their authors, who may have left the record. The keeper cannot check an order, so no copy replaces another by its time.

- A node lends two bundles for a ledger. `orders` has those that were left with it, or that over a third of its siblings lent as `orders`. `rumours` has the rest. It shows both, in that order, and takes the lenders in turns.
- Each lender's bundles have files of their own, of at most 32 orders and 1 MiB, for at most 256 ledgers.
- A bundle's name stands in place of a node's key. Release 3cac4e4d finds no such node, and passes over it.

**Limits.** An order that few nodes ever had is shown, but a lying sibling can crowd it out after several more copies, so its author [tells each node](order-reaches-too-few-nodes.md). A node copies once for each start, as it does lists.

**Tests.** `TestAnOrderOutlastsEveryDiskItsAuthorAndALiar`, `TestAnOrderThatOneNodeHadIsPassedOn` and `TestALenderLeavesOnlySoManyBundlesAndNoNote`.
