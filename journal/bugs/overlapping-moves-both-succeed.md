# Two moves of the archive both succeeded

A tester, a model, ran two `admin archive` commands at once. The last said that three nodes used its bucket, and all four used the other's. No call was lost.

**Cause.** Both gave the same edition, and a node took each order in turn. The command can take no lock, since its holder may be waiting for the bucket.

**Fix.** A node takes one order of each edition, so at most one gets a quorum. If they split the nodes evenly, both fail, and a repeat has the next edition.

**Test.** `TestANodeTakesOneMoveOfEachEdition`.
