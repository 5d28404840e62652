# Replacing validators locked the other admins out

An independent tester, a model, replaced two of four validators. A second admin could no longer approve, a reader's `doctor` called the ledger unreachable, and a peer's `verify` refused a true proof.

Most commands fetched no records, and the rest needed a quorum of the nodes that they already knew.

They now fetch records first. One node's later record says where to ask, and only validators in office are believed there. A silent node delays a command by up to 2 s.

`TestAMachineThatMissedEveryChangeOfNodesFindsItsLedgerAndSeatsNoRetiredKey` in `internal/ops/cli` fails without the fix.
