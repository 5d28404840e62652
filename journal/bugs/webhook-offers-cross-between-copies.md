# A webhook's offers can come out of order when its pair changes copies

A developer, a model, found it by reading. A gateway passes over call 1 and offers call 2, and fails before the pass counts. Another copy is then offered call 1, and
cannot know that the service has reserved for call 2. Copies share nothing but the ledger, so either the later offer waits for the pass to be final, or there must be no such pass. Both were built.

An independent tester, a model, wrote two loads of 40 calls a second with timeouts of 2 to 6 s. In one the service does 25 a second. In the other it is quick, but for one answer of 3 s.

| Calls executed | Overloaded, of 1,600 | After the slow answer, of 800 |
|---|---|---|
| As it is | about 900 | 800 |
| Each offer names the last call that was passed before its deadline, and waits for that verdict | 190 to 266 | 60 |
| The gateway passes only calls that have expired, in one run | 484 | 800 |

The wait was merged, and then undone. Each pass cost a round trip, which made more passes, so a pair never recovered. Without early passes an overloaded service does about half as much, in every overload, to prevent a misorder that also takes a gateway's failure.
A misordered offer is still reserved against what is left, so it promises nothing twice. The fault stays open.

`TestACallThatWasPassedOverIsNotOfferedLateByAnotherCopy` shows it, as an expected failure.
