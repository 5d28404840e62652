# A block's copy could be written and never read

An independent tester, a model, made a block whose copy had 595 MiB. `restore` called it damaged.

**Cause.** Readers took at most 513 MiB of an object, and writers had no limit.

**Fix.** A block's copy is read up to 5 GiB, which is the most that a bucket takes in one upload. Objects over 32 MiB are fetched one at a time. A planted copy can cost a reader that much memory. A node that is behind such a block copies the state, which no test shows.

**Test.** `TestACopyOfAnySizeIsReadBack`.
