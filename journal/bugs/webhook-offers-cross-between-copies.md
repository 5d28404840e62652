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

[The third design](../../experiments/webhook-order/README.md) was a rule that both gateways can apply with no message, for streams that set `in_order`. A new holder passes every call that was within a second of its deadline when the pair moved.
So the old holder need not wait for a pass within that second, which is where a quick service's passes fall. It waits for any other, in the gateway, where the wait does not count towards the margin.

That alone failed on real processes. With a copy replaced about every second under overload, 21 offers came out of order, against 9 before. The old copy was still posting its run while the new one went past those calls.
So a new holder also waits for its passes of the calls that it found waiting, and the connector delivers their verdicts before its next offer. A service already had to refuse an offer whose verdict it has. Nothing can keep a paused copy's request from arriving late.

| Calls executed, in single runs on a busy machine | Before | After |
|---|---|---|
| Overloaded, of 1,600 | 980 | 852 |
| With one slow answer, of 800 | 786 | 785 |
| Answers of 1.5 s, two calls a second, of 80 | 21 | 20 |
| Overloaded, with the copy replaced about every second | 878, and 9 out of order | 491 to 518 in three runs, and none out of order |

That was merged too. Another tester, a model, then found two bugs that took only one copy and no fault, and a way past it. So it is undone.

- The connector waited until a pair's last verdict was one with a vote, and each call that expired meanwhile added one without. An overloaded pair executed 77, 0, 0 and 0 calls in four spans of 10 s, against 107, 40, 34 and 37.
  After an outage, a new call stalled behind 1,000 such verdicts. `TestANewCallDoesNotStallBehindTheVerdictsOfABacklogThatExpired` guards against that.
- No block says when a lot moved, so a stream dated the move by its next read. An idle stream reads only when a call comes, so it gave up nine of its first ten calls if their timeout was 1 s.
- A cancelled call is not in the inbox that the new copy reads, so the old copy could still offer it late.

A repair needs the ledger to date each lot's move, and a run to say that it is the first since one. It would still give up sound calls at each handover.

[A fourth design](../../experiments/webhook-order/README.md) needs no clock and no change in the gateway, and covers cancelled calls. A copy offers a call only if it has voted on the one before, or has delivered all earlier verdicts.
With one copy and a plain restart, a sound call then stalled behind 200 expired calls' verdicts, and another behind 400 verdicts that were being repeated. Two existing tests failed for that, so it was not merged.

Any whole fix seems to need that wait. A paused copy may hold the offer of any call that the new copy skips, the new copy cannot tell which, and only a call's verdict makes the service refuse its offer.

So the rule is now [the service's](../webhook-contract.md#whether-an-offer-is-late), and `TestTheCheckNamesEachRuleThatIsBroken` tests it there.

A [fifth design](../webhook-order.md) has since mended the case of a paused or killed copy in the connector. `TestAnOfferThatALostCopyHasSentComesBeforeAnyLaterOneP13` shows it. Rules 8 mend the case of a lost pass, as the same entry says, and `TestACallWhosePassIsLostIsNotOfferedAfterALaterOneP13` shows that.
