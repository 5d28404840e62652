# A fetched or stale network file silently ended off-site blocks

A tester, a model, followed the manual twice. It replaced a ledger's only node, and copied `archive` without `off_site` into the fetched file. And it reseated a ledger that had got its bucket later, which gives the admin's file to every node.
Both times the nodes ran on unfenced, `doctor` found nothing, and calls were confirmed that no restore could bring back.

Each node went by its own machine's file, and nothing compared them. A node now goes by its own note, which a file changes only by naming a new setting, and under rules 8 not at all. A new node asks its siblings before it drops a fence.
[bound-fence](../bound-fence.md) has the design, and what it costs.

`TestNoNetworkFileTakesALedgerFromItsBucket`, `TestAFileThatLacksTheArchiveEndsNoOffSiteBlocks` and `TestANewNodeHasOffSiteBlocksThoughItsFileNamesOnlyTheArchive` show it.
