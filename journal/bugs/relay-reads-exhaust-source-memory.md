# A relay's unread requests took gigabytes of a node

An independent tester, a model, asked for one backlog 1,024 times at once with a relay's key, and read no answer. Each answer was built
before the connection's queue pushed back: 3 GiB for 75 KiB of requests.

A read is now [charged to its relay](../callers-accounts.md) until its answer is written, which allows 16 over all its connections. An honest
relay makes four. The same case takes 82 MiB.

Another node could do the like by asking for the digest of 4,096 large blocks, whose bytes were not counted. That now stops at two batches:
one would refuse a range that fitted another node's batch with shorter attestations.

`TestACallerIsHeldToItsAccountAndKeepsNobodyOut`, `TestACallIsChargedUntilItsAnswerIsWritten`, `TestARelayMayHaveFewReadsInProgress` and
`TestADigestCoversLittleMoreThanABatch` show it.
