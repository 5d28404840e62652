# The second insert of a statement left first

An independent tester, a model, inserted a payment and passed its key to a function that inserted a fee. The fee left first, since deferred triggers
run in the order in which statements end.

A row now gets its place as it is inserted, and its transaction draws a range of ordinals as it commits. The place travels as microseconds in
`made_at`, since a new column would break apps that copy whole rows.
`TestRowsLeaveAsTheyWereInsertedAndNotAsTheirStatementsEnded` shows it.
