# A stranger that was down halted a ledger that had booted

An independent tester, a model, found it. The ledger answered nothing until `ferry proceed`. Only a peer had approved the absent member.

Old data cannot tell whether it approved that member later, so a cold start waited for it.

Such a member is now asked until its first request ends. In exchange, `member approve` first has an older member take a fresh block, which takes up to 2 s, and refuses without one unless `--without` names them all.

`TestAStrangerThatIsDownHaltsNoColdStart`, `TestANewcomerIsHeardButNotWaitedFor` and `TestAColdStartAsksAMemberThatWasApprovedSinceTheBackup` show it.

This fix [lost calls](put-back-ledger-forgets-a-member-added-by-file.md), and is undone. The bug is open.

Every command now [takes that step](member-added-by-file-is-no-witness.md), and the wait must still stay. A ledger may admit a member with `--without`, or by an endorsement, while the older members take no block.
Its backup, those members and the absent newcomer then look just as they do beside a stranger. To refuse every admission without a witness would keep a ledger from replacing its only peer, and an endorsement has no signer to refuse it.
