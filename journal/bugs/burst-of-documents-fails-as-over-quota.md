# A burst of small documents failed saved calls as `over_quota`

Two models found it in plain use. Of 400 saved calls with 16 documents of 1 KB, 144 were rolled back, with 6 MB of a quota of 64 GiB in use.

**Cause.** The destination failed any call that arrived while 4,096 documents were on their way, and no source knew of that bound.

**Fix.** The source counts the documents of its unanswered calls, and refuses an app past the bound, which also protects a peer under rules 7. A destination under rules 8 has further calls wait.

**Cost.** An app can have only 3,072 documents in unanswered calls to one service, even if those have all arrived.

**Test.** `TestA3NoSavedCallOfABurstFails`.
