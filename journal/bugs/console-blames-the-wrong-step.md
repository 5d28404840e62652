# The console blamed a worker for an outage

An independent tester, a model, made one slow call to a worker, and 83 that were late for a paused relay. The worker was blamed for all. With the source paused, its one wait was shown as the median of all calls.

The console and `doctor` compared only the longest times. A destination's times, which are only waits for workers, filled the columns for calls.

A worker is blamed only if enough waits were long enough to explain most of the late calls. A destination's waits are shown as what they are. The mean time to a decision is left out if it is only of the quick calls.

`TestAWorkerIsNotBlamedForAnOutageNorItsWaitShownAsTheCallsTime` failed without the fix.
