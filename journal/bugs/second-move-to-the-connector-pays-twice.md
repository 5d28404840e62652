# A second move to the connector paid twice

An independent tester, a model, tried the PostgreSQL connector, went back to another worker, and moved again with `--from-block`. The trial's cursor
was preferred without a word, and the other worker's payments were committed again.

A block that lies past the stored cursor is now refused, with the step that makes it count. Following it at once would let a slip pass over verdicts
that nothing has applied.
`TestASecondMoveToTheConnectorRepeatsNothingThatAnotherProgramApplied` shows it.
