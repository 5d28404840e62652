# One token could fill its gateway's memory, its connections and its link

Independent testers, both models, saw 1,800 unread HTTP/1 streams hold 1.2 GiB, and eight proofs 1.6 GiB. One read that history had no bound for all tokens. The rest was found in making [the table of bounds](../../docs/review/bounds.md).

**Causes.**

- Unread answers were counted only over HTTP/2, and by connection, so each new connection brought more room.
- A stream that waited for its app kept its block, and an idle one kept up to 63 blocks through the slab of its items. A stream of JSON lines kept its largest line.
- Proofs, listings and logs read blocks of any size, 32 at a time, and a proof kept its block until it was sent.
- Workers' reads took no turns, queries none by token, and reads of old blocks none for all. Each could use up the 1,024 requests of the link to a node.
- A token's requests could hold every connection, and new ones were then closed.

**Fix.** [One account](../accounts-of-memory.md) has blocks and answers, by token and connection. Each kind of read has turns for the token and for all, which add up to less than the link carries. A token gets half of the connections.

**Cost.** Each answer's size is worked out once more. One connection may have 32 MiB of answers on their way, where it had 256. Queries at the ledger fell from 512 to 256. A stream of old logs waits up to a second for a stretch of blocks.

**Tests.** `TestUnreadStreamsWaitWithinTheirTokensMemoryAndMissNothing`, `TestReadsOfLargeBlocksTakeTurnsInTheirTokensMemory`, `TestAnAnswerWithNoRoomNeverSaysThatAChangeWasRefused`, `TestAllTokensStreamsTogetherLeaveTheLinkToTheLedgerFree`, and those of package `quota`.
