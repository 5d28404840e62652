# A restore took a liar's lone copy unchecked

A tester, a model, changed a result in one validator's copy of the last block, and lost the other copies. On a machine that had not booted, `restore --accept-loss` gave a ledger that answered with the false result.

**Cause.** The machine's memory has only the height of the last block that its node signed. With the flag, any copy of that height was taken on it.

**Fix.** A lone copy counts only if a watermark names that very block, or it gives the same result when it is run again. Otherwise the flag gives that one block up, and the machine forgets its height, or its node would never sign again.

**Cost.** A sound lone copy that this program cannot run is now given up too. The refusal before the flag says so.

**Test.** `TestNoRestoreTakesALoneCopyUnchecked`.
