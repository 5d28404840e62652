# One cut download ended a restore

A tester, a model, cut one answer of a sound bucket. The restore dropped all that it had read, and advised `--accept-loss`.

**Cause.** The S3 library repeats a request only until it has the headers. And every failure of a rebuild got the advice for a loss.

**Fix.** An object or a listing that is cut is asked for again, up to five times. A bucket that has not answered gets the advice to run the command again.

**Test.** `TestAnAnswerThatIsCutIsAskedForAgain`.
