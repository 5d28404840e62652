# A ledger that was put back passed over a member that it had added since

An independent tester, a model, found it in the fix for `stranger-that-is-down-halts-a-rebooted-ledger`. A ledger on a backup denied an executed call, and ran its key again.

That fix had a cold start ask a member that only a peer names, but not wait for it. In exchange, `member approve` first had an older member take a block. But `member add`, a late approval and an endorsement
all admit a member without that step.

A lost call is worse than a wait, so the fix is undone, and the start waits again. The halt is a known issue once more. A whole fix must put the step in every way of admitting a member.
`TestAColdStartWaitsForAMemberThatWasApprovedSinceTheBackup` is back as it was. The fix had eased it, by leaving the witness up.
