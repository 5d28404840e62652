# A large block never crossed a link that had narrowed

A tester, a model, cut the validators' uplink to 8 Mbit/s as a backlog of 40 MB came. No block followed for five minutes, though the link carried 290 MiB. 0.7.0 had settled it in 175 s.

**Cause.** Each validator sent 15 [pieces](../shards.md) at once. The 64 flows starved each other past the limit on silence, and each began again.

**Fix.** If none lands for 10 s, they are called off, and one goes at a time with no limit. One that lands late narrows the link too, and each quick one doubles it. The script now settles in 103 s, with 96 MiB.

**Cost.** The first 10 s on such a link are lost.

**Test.** `TestPiecesThatStarveEachOtherAllLandOnceAndTheLinkWidensAgain`.
