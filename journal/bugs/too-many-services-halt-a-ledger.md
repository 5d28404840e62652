# One service too many halted a ledger for good

An independent tester, a model, added services to a ledger with 35,480. The fortieth was its last block, no log said why, and a restart did not help.

**Cause.** A proposer gave each service that it had never timed a limit in its manifest. Nothing held those to the 192 KiB that nodes take.

**Fix.** The encoder leaves out limits until the riders fit, by the same test that the decoder uses. Any limits are safe, so this needs no new rules. So that it need not drop a slow service's, at most 16,384 go to work that was never timed.

**Cost.** Past that number, a slow service's first burst can overrun one block, which is then cut again.

**Tests.** `TestNoNumberOfLimitsMakesAManifestThatNodesRefuse` and `TestR9ServicesThatWereNeverTimedLeaveAProposalRoomForASlowOne`.
