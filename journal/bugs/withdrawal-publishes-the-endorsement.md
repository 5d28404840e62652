# Withdrawing an endorsement published it

An independent tester, a model, found it in [the drafts of records](one-admin-spreads-an-unapproved-record.md). `member endorse` was approved after it had ended. `member endorse --withdraw` then signed that draft, and a peer admitted the newcomer. `member retire --undo` published a retirement likewise.

Any command that published began by signing an approved draft, since a repeat of `endorse` might draft another record.

A command now signs only the record that it has itself derived. `endorse` takes the end of its endorsement from a waiting draft of the same one, and so derives that draft again.

`TestG1OneAdminCannotSpreadARecordThatWaits` and `TestG1AnEndorsementThatWasApprovedLateIsFinishedThoughAMemberHasPublishedSince` in `internal/ops/cli` show it.
