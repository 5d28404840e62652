# `member retire` overlooked a peer

An independent tester, a model, retired a member whose peer another admin had approved and dropped. The command ended at once, and stranded that peer's call.

It asked the ledgers that its machine knew.

It now lists the ledger's routes, and fails on a peer that it cannot ask.

`TestAPeerThatAnotherAdminDroppedIsNotForgotten` in `internal/ops/cli` fails without the fix.
