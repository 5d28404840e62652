# A hung copy came back to its crew with no free hand

An independent tester, a model, hung one of two shared Go copies in a run of several calls. Two stall limits later it had half of the pairs again, and 272 of 784 calls with short timeouts expired.

[A fix](reset-stalls-the-first-call-of-a-run.md) had let such a copy open its next stream at once, and every stream joined the crew. A gateway now refuses a copy with no free hand while another is in the crew. The Go client also waits for `Commit` again once the run's first call is decided, since an older gateway refuses nothing.

The copy then stayed, because its wait was timed from its oldest run, and those kept expiring. That also held for a copy with several hands. A wait for an unfinished run is now timed from the stream's start.

**Cost:** such a copy asks again each second, which takes a few reads of the ledger. If the others were dead, [nothing showed the ledger that it was at work](only-live-copy-is-not-heard.md).

`TestACopyWithNoFreeHandTakesNoPairFromAnotherW5` and `TestRunsThatExpireBehindAnUnfinishedOneKeepNoCopyInItsCrewW5` fail without the fixes.

The last release's gateway still leaves such a copy its pairs, if its `Concurrency` is over 1. `hangASharedCopyBesideIt` in `harness/released` shows that.
