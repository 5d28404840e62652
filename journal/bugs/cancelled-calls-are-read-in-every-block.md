# Cancelled calls are read in every block while their pair awaits an ack

Open. An independent tester, a model, found this cost of [the fix for a restored caller](restored-callers-call-is-never-offered.md) on real processes.
A pair's results filled its window, its source was down, and many cancelled calls waited behind them. Once the worker had restarted, a healthy ledger's calls to it slowed down.

| Cancelled calls | Median with this gateway | With that of 449317d |
|---|---|---|
| 60,000 | 1.0 to 1.2 s | 0.7 s |
| 200,000 | 1.2 to 3.3 s | 0.7 s |

The node used over half a core. In one run with 200,000 on an overloaded machine, two calls had no outcome in 20 s. That run was not compared with 449317d.
With 200,000, the gateway of f61d537 gave 0.7 s in one run and 3.3 s in another. From reading, every release repeats the read while its stream lacks the baton.
No wrong answer was seen, and with 60,000 all was well once the source returned.

**Cause.** The gateway takes cancelled calls for those of a removed caller, and repeats the read after each block. The node skips a removed caller's calls at once, but looks at each
cancelled one. The worker's other pairs wait for that read.

**No fix was tried.** The gateway could repeat the read only if its registry bars the caller, but that registry can be of a later block than the read.

`TestCancelledCallsArePassedOverOnceWhileTheirPairAwaitsAnAck` shows it, and finds no bug with the earlier code.
