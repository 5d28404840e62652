# Questions to a source swamped a thin link

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). At 4 KiB/s, five old calls never ran.

**Cause.** Each node began new handshakes every 2 s, and gave each up after 10 s.

**Fix.** A node has one question open for each source, gives it 30 s, and rests for a random time after a slow failure. Relays do the same. So a source that has hung may be asked again up to a minute after its return.

**Test.** `TestASilentSourceHasOneQuestionAtATimeAndIsNotAwaitedAfterALull`.
