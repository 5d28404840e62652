# Long blocks made the Go client resend

An independent tester, a model, sent calls steadily to ledgers with blocks of 12, 15 and 45 s. The client dropped its stream block after block, and submitted each call 1.5 to 1.9 times.
With 15 s blocks that were three quarters full, the median wait to be saved was 17 to 20 s, where it had been 7.5.

Since [patience comes back](patience-never-comes-back.md), any quick answer lowered it. The call that only just makes its block is always quick, and the next block was then over `Patience` away.

Only a block's first answer now counts, since it has waited longest. A stream's first block counts only for a lone call, because calls that were resent have waited for just the rest of it.
The same case then took 1.07 operations a call, and 7.5 s.

The tester's first run, at 12 s and a low rate, showed nothing. A client that knows the ledger's plan holds its calls, which can hide the wait.

**Cost:** a busy app's patience comes back one block later. An app that sends seldom to such a ledger can still resend a call now and then.

`TestLongBlocksKeepThePatienceThatTheyNeed` failed without the fix.
