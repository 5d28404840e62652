# Copies that die with their gateway

A shared copy leaves its [crew](crews.md) through its own gateway. If that stops first, even cleanly, the ledger keeps the copy. An independent tester, a model, showed three results: dead copies
filled the crew, pairs passed from one to the next at 1.75 s each, and a slow live copy gave all its pairs to a dead one.

Taking out a live copy is safe, since its lots get new shifts and it joins again. It only wastes that copy's work in hand.

| Option | Judgement |
|---|---|
| A place is a lease | An idle ledger would cut blocks for the renewals. |
| Every `Join` summons all the others | Idle copies at gateways of the last release never answer, so they would evict each other for ever. |
| Every summons names all the others | Summonses are sent ahead, in nearly every block, with the same result. |
| **Summon all the others when there is a reason** | Chosen. The reasons are a summons with no answer, a full crew, and a copy of the gateway's own that is about to give way. It needs no new rules. |

Only the last was built. With 24 dead copies and two live ones, the first call took 2.2 s where it had taken 13.2 s. `spec/roll.pml` checks that the wait does not grow with the dead.

## Wrong guesses

- **It is enough to bring a slow copy back once the last copy is found dead.** By then its vote is void, so a call of over half the stall limit would still stall. The copy must not leave at all. Its own `Leave` is now a
  summons that nothing can answer, behind those for the others. The ledger takes them in order and spares the last, so this costs no further block.
- **Idle copies can be taken for dead, since they join again.** Each of those joins would move the slow call once more. So an idle copy now gives a sign while a pair waits at another gateway.
- **A summons finds any dead copy.** The ledger counts one as heard for four blocks after it joins, which on a quiet ledger may be days. So a copy that has just joined waits for those blocks before it gives way as hung.

## The heir of a slow call

A slow call moves once, and its heir is then left alone, unless it hangs on another run too. If the heir takes one run at a time, its other pairs waited. Moving them while the call stays was [tried and undone](renewals.md#kept-lots), and later [built another way](kept-pairs.md).
Another stream could have voted under the heir's shift, but two copies would then share a round, and a vote could count on one that lost (W3).
