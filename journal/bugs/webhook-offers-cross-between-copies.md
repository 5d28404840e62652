# A webhook's offers came out of order when its pair changed copies

A developer, a model, found it by reading. A gateway passes over call 1 and offers call 2, and fails before the pass counts. Another copy is then offered call 1, and
cannot know that the service has reserved for call 2. Copies share nothing but the ledger, so it seemed that the later offer must wait for the pass to be final, or there must be no such pass. Both were built first.

An independent tester, a model, wrote two loads of 40 calls a second with timeouts of 2 to 6 s. In one the service does 25 a second. In the other it is quick, but for one answer of 3 s.

| Calls executed | Overloaded, of 1,600 | After the slow answer, of 800 |
|---|---|---|
| As it was | about 900 | 800 |
| Each offer names the last call that was passed before its deadline, and waits for that verdict | 190 to 266 | 60 |
| The gateway passes only calls that have expired, in one run | 484 | 800 |

The wait was merged, and then undone. Each pass cost a round trip, which made more passes, so a pair never recovered. Without early passes an overloaded service does about half as much, in every overload, to prevent a misorder that also takes a gateway's failure.

The fix is a rule that both gateways can apply with no message, for streams that set `in_order`. A new holder passes every call that was within a second of its deadline when the pair moved.
So the old holder need not wait for a pass within that second, which is where a quick service's passes fall. It waits for any other, in the gateway, where the wait does not count towards the margin.

That alone failed on real processes. With a copy replaced about every second under overload, 21 offers came out of order, against 9 before. The old copy was still posting its run while the new one went past those calls.
So a new holder also waits for its passes of the calls that it found waiting, and the connector delivers their verdicts before its next offer. A service already had to refuse an offer whose verdict it has. Nothing can keep a paused copy's request from arriving late.

| Calls executed, in single runs on a busy machine | Before | After |
|---|---|---|
| Overloaded, of 1,600 | 980 | 852 |
| With one slow answer, of 800 | 786 | 785 |
| Answers of 1.5 s, two calls a second, of 80 | 21 | 20 |
| Overloaded, with the copy replaced about every second | 878, and 9 out of order | 491 to 518 in three runs, and none out of order |

The connector first waited for all its undelivered verdicts. That stalled a new call behind a long backlog, so it now waits only if the pair's last call ended with no vote.
A gateway of the fifth release ignores `in_order`.

`TestACallThatWasPassedOverIsNotOfferedLateByAnotherCopy`, `TestANewHolderGoesPastACallOnlyWithItsVerdict` and `TestACopyThatTakesAPairDeliversItsEarlierVerdictsBeforeAnyOffer` show it.
The first used to hand two connectors the misordered runs itself, with no gateway or ledger, so no fix could pass it. It now has two streams make those runs.
