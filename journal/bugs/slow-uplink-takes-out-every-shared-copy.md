# A slow uplink took out every shared copy

An independent tester, a model, gave two shared copies an uplink of 100 KiB/s. Once a result took over 0.8 s, each copy in turn was taken for silent in the middle of its upload, until the call stalled.

Heartbeats queued behind the vote, which counted only once it was whole. Now the bytes of a vote that has been arriving for 0.1 s count as heard, for the streams on its connection.

The cost is that a proxy which puts several copies on one connection lets one's slow upload speak for the others. A silent one among them still loses its pairs as hung.

The test is `TestACopyIsHeardWhileItsVoteArrivesW5`.
