# A late word splits a deal that has lost two legs

This is open. A model suspected that a vote which a relay delivers late could undo a settlement. Another reproduced a split among brokers, under rules 5 and 6.

**What holds.** A delivery that comes before a settlement voids its draft, and one that comes after it is refused. So a late vote commits nothing at the source. A search of 12,000 random orders of deliveries and settlements found no split. It also missed the one below, which was found by reading.

**What splits.** Two of a deal's four legs are lost. One has committed, and a relay holds its *sure*. It leaves no copy, and its admin signs with `--roll-back-rest`.
The first survivor settles with the other lost leg, and says *doubt*. The second settles with both, has every doubt, and aborts. The first then gets the late *sure*, and commits.

**Cause.** The protocol bears one liar. A settlement says *never* for a leg that was locked, which no honest leg does alone. So each gone leg can count as a liar, and the wrong settlement makes the second.

**What failed.** In [the attempt](../../experiments/wary-legs/README.md), a leg that has given up another commits on a *sure* only once all the remaining legs say it too, and aborts on a *never*. That mends this case.
But one lying leg can then have it abort beside an honest leg that has committed. The leg hears a *sure* and a *never* in both cases, and must end differently in each. So no rule at that leg can do.

**A fix that is not adopted.** In [the second patch](../../experiments/wary-legs/waver.patch), a leg that gives up a gone one first says *waver*, on which nobody aborts. It says *doubt* only once each other leg has wavered, doubted or is gone too.
A leg that has committed on the locks never wavers, so no survivor aborts while another can still hear from it. That mends this case under rules 6, and passes the broker's tests and the simulation.
It is a new message between ledgers, with no model in `spec/` and no run on real processes. It does nothing for a leg under rules 5. Nor does it help if both lost legs had committed and both settlements are wrong, since the source may have paid on their endings.

**Tests.** `TestR29ALateWordSplitsNoDealThatHasLostTwoLegs` shows the bug, and `TestR29ALiarsNeverDoesNotOutweighALateSureAfterASettlement` fails the attempt.
`TestR29ALateVoteCommitsNoDealThatASettlementHasRolledBack` and `TestR29LateWordsSplitNoDealIfOneLedgerIsGoneOrAllAreCopied` check what holds.
