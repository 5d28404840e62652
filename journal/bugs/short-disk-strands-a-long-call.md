# A short disk left a long call overdue for good

An independent tester, a model, let a long call expire while its destination's disk was at its reserve. Its `Abandon` returned the error of a call to a suspended third ledger.
The call stayed overdue, with its escrow locked, after the disk was freed and that ledger resumed.

A handler [cannot insist](../insisting.md) in a block whose proposer is short of disk, and the failure of its first run passed for the contract's own refusal. Under rules 6 that failure is now *not ready*, so the handler runs again.
The other four handlers that can insist run again after any failure. See `TestR6AnAbandonThatCouldNotInsistOnAShortDiskRunsAgain`.
