# One call for a dead peer held back a whole batch

An independent tester, a model, found that an app which sends mixed batches in turn got 2 answered in a minute, where 0.7.0 answered 20 in 4 s. A batch has one response, and that waited for the call in line.

Refusing every such call that must wait would bring back the refusals of payment runs. So in a batch with several callees, a call waits only while its flow moves, and is refused once that has passed nothing for 5 s. The first batch after a peer's death still takes that long. `TestATiedCallWaitsOnlyForALineThatMovesP5` and `TestOnlyACallThatTheLedgerWouldSaveWaitsForADeadPeerP5` show it.
