# Endorsers that agreed admitted nobody

An independent tester, a model, had one endorser approve a newcomer's node, and another add its file. Their fingerprints differed.

`join` put an edition into the first record, and not into the member's file.

It now writes that record into the file. A file that was sent before `join` ran must be sent again.

`TestANewcomerIsTheSameByItsFileAndByItsNode` in `internal/ops/cli` fails without the fix.
