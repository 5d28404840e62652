# One wrong bit in the salt made a refused start erase the log

An independent tester, a model, flipped one bit in `format` on a simulated ledger with one log file. The start cut the log to nothing and then
refused the data as empty, so mending the bit did not help.

With another salt no frame passes its checksum, so the whole log looked like a torn tail. `Open` then began a new log of the same name, before the
engine had compared the data with its watermark.

A file's first header lies within one sector, so one that has the right height and a wrong checksum is now damage. And `Open` begins no log: the
first commit does. So a damaged last block, which cannot be told from a torn one, also survives the engine's refusal. A checksum in `format` was the
first idea. It would not protect the files that exist, and the last release could not have read it.

It costs nothing. See `TestOneWrongBitIsHarmlessOrRefusedWithNothingChanged` and `TestABlockThatLookedTornComesBackOnceMended`.
