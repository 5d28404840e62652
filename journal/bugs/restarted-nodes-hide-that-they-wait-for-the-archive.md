# Restarted nodes hid that they waited for the archive

CI found it: `TestABlockThatWaitedForTheArchiveWritesOverNoCopy` failed whenever its validators happened to stop between a block's decision and its attestation.

A ledger with off-site blocks stands still while its archive is away. If the operator then restarted its nodes, each said "it is catching up" for as long as the outage lasted, and `ferry doctor` no longer named the archive. Nothing was lost, and the ledger went on once the archive was back.

**Cause.** A node tells of an overdue copy in its status. One that starts with an unattested block gives no status, and its refusal knew nothing of the archive.

**Fix.** The refusal now gives the overdue copy and the archive's error.

Such a node begins to copy its block before its witnesses have answered. That is safe: a quorum has decided the block, and the node first [compares it with the archive's](late-archive-stops-nothing.md).

**Test.** `TestNodesThatStartWhileABlockWaitsForTheArchiveSaySo`. The test that found it is unchanged.
