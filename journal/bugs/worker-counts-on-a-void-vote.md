# A worker's vote counted on a void one, and paid from a deposit that was rolled back

An independent tester, a model, gave a Go worker with a `Concurrency` of 2 a deposit and a payment in one run. The deposit expired while `Vote` was busy. The payment was offered again, and was executed against the deposit's reservation, which left a balance of -100.

A pair's next run waited for the context of the one before. That ends when a run becomes void, but its reservations can be released only when its `Vote` returns. A new stream forgot the earlier runs altogether.

Now a pair is in one `Vote` at a time, across streams, and a void one is released before the next begins. The run that waits holds no hand. The cost is that a `Vote` which ignores its context holds up its own pair, whose calls stall. The examples were read for the same mistake: those in TypeScript and SQLite vote on one run at a time, and the one in Python reserves nothing. The manual's steps for other languages now include the wait.

`TestAPairWaitsUntilItsVoidVoteIsReleasedW3` in `client` fails without the fix.
