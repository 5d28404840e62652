# A forgotten call was never found in the archive

An independent tester, a model, looked up a call that had ended 90 s after its key's date, on a ledger with 6 MB of results a second and a bucket 100 ms away. Every look-up was `UNAVAILABLE` after 30 s.

**Cause.** The node read one block after another from the key's date on, and each request began again there. In the same way a block that took over 30 s to download never reached a look-up or a proof.

**Fix.** A node remembers how far its last 4,096 searches have come. Each attempt reads one block, and then twice as many each time up to eight, so it gets further even if it has time for only one. Readers of one object share its download.
A download that has begun outlasts its request, and its block is kept for a minute. The tester's script now gets its call at the first look-up.

Eight at once from the start would share a narrow link so that none finished. The index was left out: it knows no keys, and the tester's load had the same service as the call.

**Cost.** A search reads up to seven blocks more than it needs. A read of a hung archive keeps its turn until 30 s of silence, though nobody waits for it any more.

**Tests.** `TestR7ASearchThatOutlastsItsRequestGoesOnWhereItWas`, `TestR7ASearchOfADistantArchiveFitsOneRequest`, `TestABlockThatTakesLongerThanAnyRequestReachesALaterOne` and `TestReadersOfOnePartShareItsFetch`.
