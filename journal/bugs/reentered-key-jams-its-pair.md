# A row that was entered again jammed its pair, or lost its follow-up payment

An independent tester, a model, deleted an ended row and entered it again under its key. Its trigger drew the same default key twice.
The insert then failed for ever. If the first follow-up row was deleted too, the second was booked and never paid.

The key came from the step and the row's key alone. It now also counts that event's earlier runs, in `ferry.key_draws`.
That costs a look-up for each run, and a lasting row for each such event that draws a key.
`TestARowThatIsEnteredAgainHasFollowUpCallsOfItsOwn` shows it.
