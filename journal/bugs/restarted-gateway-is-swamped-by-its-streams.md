# A restarted gateway was swamped by its streams

An independent tester, a model, had 20 Go apps follow `Outcomes` at a gateway whose link carried 100 Mbit/s, of which outcomes took 16, and restarted the gateway.
After 3 s down, it refused calls in spells for 40 s. After 10 s down, readers were 76 s behind 84 s later. One reader caught up at once. The third release fails too.

[The larger feed](ended-streams-swamp-their-gateway.md) does nothing for a gateway that starts with none. Each stream fetched its own copy of what it had missed, and the copies crowded out new blocks.

`Outcomes` and `Verdicts` now share such reads, in `internal/gateway/replay.go`. The first stream that needs a block fetches a stretch of up to 4 MiB or a second, and others that need that block wait for it.
The gateway keeps the last 128 MiB, until no stream is open or it has fetched nothing for a minute.
The first version kept them with no stream open, and failed `TestReadsFollowOldBlocksIntoTheArchive`: a later stream did not hear that the archive was down.

| Case | Readers level after | Slowest call, of one every 5 s |
|---|---|---|
| 20 readers, 10 s down | 5 s at most | 0.2 s |
| 20 readers, paused for 20 s | 11 s at most | 0.5 s |
| 50 readers, 40 s down | 16 s at most | 0.5 s |

Two designs were dropped on paper. Readers that ride on another's open read would go at the pace of its app. Extending the feed backwards would fetch every section of every block, even for a stream that wants few.

**Cost:** up to 128 MiB in a gateway, and a round trip for each stretch, so a lone, distant reader goes through a long history more slowly.
Listings and `Offers` still read their own copies, and so do streams that are over 128 MiB apart.

`TestStreamsThatResumeAtARestartedGatewayShareItsReads` failed without the fix.
