# A stranger that was down halted a ledger that had booted

An independent tester, a model, found it. The ledger answered nothing until `ferry proceed`. Only a peer had approved the absent member.

Old data cannot tell whether it approved that member later, so a cold start waited for it.

Such a member is now asked until its first request ends. In exchange, `member approve` first has an older member take a fresh block, which takes up to 2 s, and refuses without one unless `--without` names them all.

`TestAStrangerThatIsDownHaltsNoColdStart`, `TestANewcomerIsHeardButNotWaitedFor` and `TestAColdStartAsksAMemberThatWasApprovedSinceTheBackup` show it.

This fix [lost calls](put-back-ledger-forgets-a-member-added-by-file.md), and is undone. The bug is open.

Every command now [takes that step](member-added-by-file-is-no-witness.md), and the wait must still stay. A ledger may admit a member with `--without`, or by an endorsement, while the older members take no block.
Its backup, those members and the absent newcomer then look just as they do beside a stranger. To refuse every admission without a witness would keep a ledger from replacing its only peer, and an endorsement has no signer to refuse it.

## Why no fix is possible

Port has one peer, bank, which approves customs and then stops. A copy of port's disk is taken.

1. Port approves customs with `--without bank`, and settles a call with it. Customs stops. Port's disk is put back, its machine boots, and bank starts.
2. Port does nothing. Customs stops. Port's machine boots, and bank starts.

Port has the same disk and no memory in both. Bank was down throughout, so it gives the same answers, and customs gives none. A rule that goes on in the second run does so in the first, and forgets a settled call.
Nothing that port writes at the approval helps, since only its lost disk and customs could take it. So the start waits, which is the safe side, and names customs for `ferry proceed`.
`TestAColdStartWaitsForAMemberThatWasApprovedSinceTheBackup` is the first run, and `TestAStrangerThatIsDownHaltsNoColdStart` is like the second.
