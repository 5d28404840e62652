# A replayed reservation booked another result than its caller was told

An independent tester, a model, restored a database whose `reserve` picks a berth. It picked another in the replay, the first was sold again, and no problem showed.

`reserve` now gets the ledger's result. Each executed call's result is compared with the database's own, and one that differs goes to `ferry.misbookings` with a lasting problem.
The replay goes on, since a result with a time in it would otherwise stop its service after every restore. So a `reserve` that ignores the result can still sell twice until someone acts.
`TestAReplayedReserveGetsTheLedgersResultAndAnyOtherIsAProblem` shows it.
