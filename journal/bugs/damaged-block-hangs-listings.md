# One damaged block hung every listing

An independent tester, a model, flipped a bit of an old block on a simulated ledger. Listings never ended, and took all their token's turns.

The node called it a passing fault, which readers retry. It now reads the archive's copy, and answers `data_loss` only once every sibling has said that it has none either.
Gateways also bound a listing (`TestADamagedBlockFailsOnlyAListingThatNeedsIt`). The indexer stopped at such a block, and now files it as one that may answer anything.
A damaged block whose proof was needed stopped all freeing, and that proof now comes from the siblings. The tests are in `internal/storage/history/damage_test.go`.

A lone node at first archived nothing from that span on. A block that no node can read is now a *hole* in its span: an empty entry, which earlier releases take for damage too.
Such a span has no summary, which would hide the block's calls from listings. Before the node lets the span go it reads the block again, and writes the span anew if that works.
If not, the store keeps the file, whose bytes may still be mended. See `TestALoneNodeArchivesPastADamagedBlock`.
