# Documents that never came swamped the gateway

**Found by** an independent tester, a model.

**How it showed.** 96,000 wanted documents took 1.5 GiB and three cores, for good. With a directory that hung, 11,200 killed the gateway for want of threads.

**Cause.** Each want had a goroutine that polled, and each request to a directory held a thread for as long as it hung.

**Fix.** A peer's wants wait in one queue. Tries that fail are paid for from a credit that time refills, at ten a second, and every other one goes to the newest want. The same 96,000 take 92 MiB and under a tenth of a core. A directory has 128 requests in progress at most, and their callers' deadlines hold.

**Test.** `TestWantsThatAreNeverMetCostABoundedRateAndHoldUpNoNewOne` and `TestADirectoryThatHangsTakesABoundedNumberOfThreads`.
