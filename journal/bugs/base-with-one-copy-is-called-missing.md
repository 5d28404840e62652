# A generation's base with one copy was called missing

A test of another matter failed once on a busy machine, since its kill had left one copy of the last block. The first restore ran that block again, and began a generation on it. A restore of that generation, whose nodes had never started, then said that the block was not in the archive.

**Cause.** The copy's decision was checked as one of the generation that was being read. It had been made in the one before.

**Fix.** A block is run again in the latest generation that began before it. It costs nothing.

**Test.** `TestAGenerationWhoseBaseHasOneCopyIsRestored`.
