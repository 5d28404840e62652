# A gateway with a hung disk kept its workers

An independent tester, a model, delayed the syncs of one of two gateways. Eight of eight calls to a Go worker were rolled back as stalled, while that gateway passed `/readyz` and logged nothing.

The gateway syncs a block before it answers from it, and waited there. One of its watches asked only whether the ledger answered, and the other looked only at a feed that moved.

A gateway that is not following its ledger now turns its apps away, whatever the cause:

- The probe of a quiet ledger also asks whether that is ahead. After about 10 s without the next block the gateway stands aside: it ends its streams, refuses requests and fails `/readyz`, with the reason. So does one whose probe is stuck, or that fails three checks in a row while blocks trickle in.
- Operations that it had accepted end as `UNANSWERED`, so that their apps ask another gateway.
- It comes back only when it has caught up. One more block is not enough, so a gateway that crawls does not flap.
- Its process ends 5 s after SIGTERM, even if a goroutine waits for a file.
- A hung read of `--certificate` holds up one handshake, where it held up all.

The probe of an idle ledger costs one more small request to each node. There is still one sync for each block that does work, so a disk whose syncs take longer than the ledger's interval keeps a busy gateway aside.

`TestAGatewayWhoseDiskHangsTurnsItsAppsAwayUntilItHasCaughtUp`, `TestAGatewayWhoseDiskHangsEndsOnSIGTERM` and `TestACertificateWhoseDiskHangsHoldsUpNoOtherHandshake` show it.
