# An adapter's index hid new calls after its chain went back

**Found by** an independent tester, a model.

**How it showed.** After a documented recovery from an early export, listings and streams left out executed calls, with no error.

**Cause.** The index still described the dropped blocks, and nothing compared it with the chain.

**Fix.** At its first load an adapter empties an index whose last block the chain lacks, or has with another time. A running adapter that finds a
shown block gone exits, since its host remembers more than the index. Listings scan until the index is made again. An index that an earlier release
has already extended past such a rewind is not noticed, and must be deleted.

**Test.** `TestAnIndexOutlastsOnlyTheChainThatItDescribes` and `TestAnAdapterEndsWhenItsChainDropsABlockThatItHasShown`.
