# A new call took the money of a verdict that was being replayed

An independent tester, a model, failed over to a backup while a call waited, and collected 1,600 from an account that only ever had 1,000. Pairs were
replayed side by side, so a collection came before the payments that covered it, and votes did not wait for a pair that had failed.

While any reservation is lost, events are now applied in the ledger's order, and nothing new is reserved. A lost reservation that is refused stops the service's votes until an operator makes room. See [restores](../restored-databases.md).
`TestAReplayFollowsTheLedgersOrderAndComesBeforeNewCalls` shows it.
