# A span's large manifest could not be read back

An independent tester, a model, saw a manifest of 37 MB in an archive, and read that nodes take only 32 MiB of one. A test showed that such a manifest counts as damaged, and gives no node its span's key.

**Cause.** A page grows with the services and peers of 64 blocks, and only its readers had a bound.

**Fix.** A manifest is read as a heavy block is: up to 513 MiB, and one at a time above 32. It goes on past 32 only if its head states such a length. A first version read any object that far, which `TestAPlantedObjectIsNotReadWhole` refused.

**Cost.** Its first 32 MiB are fetched twice. A faulty node can plant a manifest that costs a reader as much as a planted heavy block already does.

**Test.** `TestAHeavyManifestIsReadBack`.
