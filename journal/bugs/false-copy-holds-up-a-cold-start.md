# One validator's false copy held up a cold start

It was a known issue, which a model had found by reading. A copy of the next block under an unknown key looked like a rotation that the machine had missed.

**Cause.** The reader went from the last object down, and so did not know who should sign at a height.

**Fix.** [One walk](../one-reader.md) follows the seats forwards. The issue remains only for a far copy on a ledger with no off-site blocks, where that entry shows that no fix exists.

Two leads of the same review went with it. Any key's copy with a note showed that a ledger copied its blocks before it signed them, which now takes the seats' word. And a node listed every folder that one faulty store had.

**Cost.** A start that meets a stranger's copy also reads the gates. With a store for each node, each look at the archive has one more listing.

**Tests.** `TestAStartFindsEveryLaterBlockAndNoLiarHoldsItUp`, `TestOneValidatorsFalseCopyOfTheNextBlockCastsNoDoubt`, `TestWhatOneStoreAloneHasHoldsUpNoStart` and `TestOneKeysNoteDoesNotShowThatBlocksWereCopiedFirst`.
