# `node add --replace` seated a retired key

An independent tester, a model, rotated a key in and out on one machine, and had its node replace another from a second. The key was in office again.

The used keys came from that machine's network file.

They now come from the admins' log too.

`TestAMachineThatMissedEveryChangeOfNodesFindsItsLedgerAndSeatsNoRetiredKey` in `internal/ops/cli` fails without the fix.
