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

The gateway's own benchmarks ran before and after this and [the turns for decoding](small-requests-decode-to-gigabytes.md), in turn and three times each, on four cores of a busy machine. The later build also had others' changes of that hour.

| Benchmark | The gateway's µs a call, before | After | Thousands of calls a second, before | After |
|---|---|---|---|---|
| `CallStream`, 100 B | 4.2, 5.3, 5.6 | 4.2, 5.1, 5.9 | 96, 116, 132 | 70, 102, 108 |
| `CallStream`, 5 KB | 34, 38, 42 | 34, 38, 43 | 9.8, 13.1, 14.0 | 10.2, 10.6, 11.7 |
| `Worker`, 100 B | 4.5, 4.6, 4.6 | 4.6, 5.1, 5.2 | 63, 79, 84 | 60, 65, 76 |
| `Worker`, 5 KB | 43, 43, 47 | 37, 45, 45 | 7.4, 8.2, 8.3 | 9.0, 10.3, 11.5 |
| `Outcomes`, 100 B | 1.2, 1.4, 1.6 | 1.4, 1.8, 2.0 | 370, 408, 474 | 291, 337, 392 |

So a small outcome or offer costs about 0.5 µs more. Four of the five median rates fell by 12 to 19%, and their ranges overlap.

**Tests.** `TestUnreadStreamsWaitWithinTheirTokensMemoryAndMissNothing`, `TestReadsOfLargeBlocksTakeTurnsInTheirTokensMemory`, `TestAnAnswerWithNoRoomNeverSaysThatAChangeWasRefused`, `TestAllTokensStreamsTogetherLeaveTheLinkToTheLedgerFree`, and those of package `quota`.
