# One junk object made `restore` refuse, and an empty folder hid later blocks

An independent tester, a model, added four bytes under the name of a far block, and `restore` asked for `--accept-loss`. Another left an empty folder after the last, and `restore` took a backup that the archive had gone past.

**Cause.** The end of the archive was judged by the last name in the last folder.

**Fix.** Readers open the objects, from the last down. One that lacks the archive's format shows nothing. One that this machine cannot open or judge is still a doubt, which now names it. So a faulty node can force a refusal, and no loss.

**Test.** `TestJunkNeitherCastsADoubtNorHidesABlock` and `TestBlocksBeyondAMissingOneCastADoubt`.
