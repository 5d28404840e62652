# One damaged block hung every listing

An independent tester, a model, flipped a bit of an old block on a simulated ledger. Listings never ended, and took all their token's turns.

The node called it a passing fault, which readers retry. It now reads the archive's copy, and answers `data_loss` only once every sibling has said that it has none either.
Gateways also bound a listing (`TestADamagedBlockFailsOnlyAListingThatNeedsIt`). The indexer stopped at such a block, and now files it as one that may answer anything.
A damaged block whose proof was needed stopped all freeing, and that proof now comes from the siblings. The tests are in `internal/storage/history/damage_test.go`.

A lone node still archives nothing from that span on. A manifest with a hole would let it go on, but it would then delete the bytes from which the block might be mended,
and every check of a span would have to allow for holes. I did not build it. `TestALoneNodeArchivesPastADamagedBlock` shows it, as an expected failure.
