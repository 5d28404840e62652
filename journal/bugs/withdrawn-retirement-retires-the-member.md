# A reader could retire a member with a withdrawn proposal

An independent tester, a model, copied a withdrawn record from `admin log` with a reader's key, and offered it to a peer. The peer refused every call to the member.

A record is signed before it is proposed, and peers take a signed record from anyone.

A node now blanks the signature of a record that was not made, for everyone but an admin. An admin must sign the very bytes, and can copy the state anyway, so one admin can still do this. So can anyone who reads a Cosmos chain. Rules 6 [close that](one-admin-spreads-an-unapproved-record.md).

`TestG1AnApproverReadsARecordAndAReaderCannotSpreadIt` in `internal/ops/cli` fails without the fix.
