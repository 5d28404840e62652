# Rows that were cancelled before they left were executed

An independent tester, a model, cancelled 20,000 rows while the connector was stopped, and all were executed. A cancel waited behind every call of its
pair.

The key of such a row is now withdrawn, and the row is `not_saved`. Its pair waits for that answer. A saved call's cancel has a line of its own.
Sending the row with the shortest timeout would have kept its index, but the destination's clock would then decide whether money moves.
`TestARowThatIsCancelledBeforeItLeavesIsNeverSent` shows it.
