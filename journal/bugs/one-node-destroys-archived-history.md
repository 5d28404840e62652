# One faulty node could destroy the only copy of old blocks

It was a known limit, which an independent tester, a model, reproduced: after all nodes had dropped a span, one overwrote its objects, and look-ups gave `HISTORY_LOST`.

Nodes with siblings now delete nothing unless `archive_versioned` is set ([why](../pins.md)). One that comes back empty fetches every block but those that its siblings
dropped too. My first rule for that counted only the siblings that lack a span, so several new nodes would have talked each other out of fetching it.

By default such a ledger's disks grow as if it had no archive. Blocks that an earlier release dropped come back from the archive, oldest first, so that the store's
files grow as they always do (`TestBlocksThatAnEarlierReleaseDroppedSurviveAFaultyNode`). A disk that was sized for an archive could fill that way and halt the ledger, so a node stops
while its history could no longer double, and warns. What does not fit, or has not come back yet, is as exposed as before.
No fix is possible for what does not fit. Its only copy is an object that the faulty node's credentials may overwrite, and that node need not run Ferry's code to do so. Only a second copy, or a store that keeps versions, could save it,
and the case is that there is neither. So a node takes back all that fits, and fails `doctor` until the disk or the bucket is mended. `TestDroppedBlocksComeBackFromAnArchiveWithNoVersionsOrAreTold` shows that.
`TestNodesKeepWhatOneOfThemCouldDestroy` and `TestANodeThatKeepsAllFetchesWhatItsSiblingsStillHave` show it.
