# An approver could not read a change of machines

An independent tester, a model, found that the log showed a new relay and a retirement alike, as base64.

The log printed each change's JSON.

It now says what a waiting record adds and removes, and gives validators in hex. It compares the records as a process reads them, since a proposer could lay their text out to deceive.

`TestG1AnApproverReadsARecordAndAReaderCannotSpreadIt` in `internal/ops/cli` fails without the fix.
