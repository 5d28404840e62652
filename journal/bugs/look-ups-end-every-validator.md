# One token's look-ups ended every validator

An independent tester, a model, let a backlog drain into blocks with 25 MB of results, and then made 60 look-ups at a time. All four validators passed 2 GiB and ended.

**Cause.** Each look-up read, decoded and copied its whole block, even while others read the same one. An answer shared that copy's memory, so one request for 60 calls could keep 60 blocks.
A follower kept its block for as long as its gateway did not read, and relays' reads each took whole blocks for their proofs. Nothing bounded how many did so at once.

**Fix.** Requests for one block share a read. Four reads are at the disk at once, and eight at the archive, and large blocks are kept for 2 s. An answer has its own copy of its call.
A follower keeps one piece while it waits, and reads the block again if that has gone. Eight answers to relays are made at once. At the gateway, look-ups share a request only with their own token's. [The design](../accounts-of-memory.md) has the choices.

With the tester's script, the nodes' peak now goes from 636 to 645 MiB, and all 600 look-ups are answered in 6 s.

**Cost.** A section of over 2 MiB is copied and checksummed once more for each follower, which was not timed. Eight hung reads of the archive hold up all others of the archive, where it took 128.

**Tests.** `TestRequestsShareReadsOfOldBlocksAndTakeTurns`, `TestASharedReadWaitsForNoHungArchiveAndOutlivesItsFirstAsker` and `TestAFollowerThatWaitsKeepsNoBlockInMemory`.
