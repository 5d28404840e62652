# `restore` mended nothing in the history's last file

An independent tester, a model, flipped a bit of an old block in a source whose history was one file. Three other nodes had the block. `restore` reported success and wrote a hole,
and a lookup that needed the block was `HISTORY_LOST`. The tests of [the first fix](restore-spreads-a-damaged-block.md) compared histories only for damage in an earlier file.

**Cause.** The store put the new, empty file in the old one's place before it asked for sound blocks. `restore` takes a block only from a history that agrees with the source's
later blocks, and there seemed to be none.

**Fix.** The store reads from the old file until the new one is whole.

That alone was wrong. With data from the first release, it filled the source from a node that had another history. Blocks of rules 1 do not commit to those before them, so any
block passed for the one before. The comparison now goes on to the first block of later rules.

**Cost.** Blocks of rules 1 are taken only from data that also shares a later block with the source. Mending needs room for a second copy of the file.

`TestLaterBlocksCanBeReadDuringAMend` and `TestBlocksOfTheFirstRulesShowNoSharedHistory` each fail without their part of the fix.
