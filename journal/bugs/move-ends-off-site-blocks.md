# A move of the archive ended off-site blocks

An independent tester, a model, read that setting only `archive` in a machine's network file turns off the `off_site` of its `archive.json`.

**Cause.** The file's settings replace all that a node was told.

**Fix.** A node refuses to start if its file names another place and lacks that setting. After a move it keeps the new place in `archive.json`. Inheriting the setting would have let an upgrade halt a ledger that had given it up.

**Test.** `TestAMoveDoesNotEndOffSiteBlocksUnasked`.
