# `restore` gave one node's damage to all

An independent tester, a model, flipped a byte of an old block in one node's data, and restored from that beside another node's sound data. `restore` reported success, and set the
sound copy aside. Every listing that needed the block was then `HISTORY_LOST`.

**Cause.** `restore` copied files, and read no old block of its source.

**Fix.** It reads every block of its staged copy, and replaces a damaged one from the data that it is about to set aside, if that is of the same history. Nodes' records of a block differ
in size, so the store writes that file of the history anew.

**Cost.** If any node on the machine has data, `restore` reads the whole history once more. A sound copy on another machine is not looked for: that machine's own `restore` keeps it,
and the other nodes read it there.

`TestRestoreMendsItsSourceFromTheDataThatItReplaces` fails without the fix. `TestMendReplacesDamagedBlocksByRecordsOfAnotherSize` tests the store's part.
