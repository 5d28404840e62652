# A paused full node made Query blame the contract

An independent tester, a model, paused a Cosmos chain's full node for 2 s while its adapter ran on. Queries of one `Get` were answered `CONTRACT`, never to be retried, and the adapter's log blamed the handler.

A node looks at a run ten times in a second, and then refuses it. It counted the looks at which the handler was only waiting for the node's own state. A disk that hangs would do the same.

A look no longer counts if one read has lasted since the look before. The query is then answered late, or is `UNAVAILABLE`. Leaving out all the time in reads was the first idea, but an endless loop on an adapter spends nearly all of its time there.

**Cost:** two atomic additions for each read. An endless query whose every read takes over 0.1 s is refused later, after ten reads at most.

`TestAReadThatIsHeldUpIsNotBlamedOnTheQueryHandler` failed without the fix. `TestAQueryThatReadsOnAndOnIsRefusedHoweverSlowItsReads` holds the other side.
