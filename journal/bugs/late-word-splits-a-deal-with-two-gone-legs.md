# A late word splits a deal that has lost two legs

Rules 7 mend this. A model suspected that a vote which a relay delivers late could undo a settlement. Another reproduced a split among brokers, under rules 5 and 6.

**What holds.** A delivery that comes before a settlement voids its draft, and one that comes after it is refused. So a late vote commits nothing at the source. A search of 12,000 random orders of deliveries and settlements found no split. It also missed the one below, which was found by reading.

**What splits.** Two of a deal's four legs are lost. One has committed, and a relay holds its *sure*. It leaves no copy, and its admin signs with `--roll-back-rest`.
The first survivor settles with the other lost leg, and says *doubt*. The second settles with both, has every doubt, and aborts. The first then gets the late *sure*, and commits.

**Cause.** The protocol bears one liar. A settlement says *never* for a leg that was locked, which no honest leg does alone. So each gone leg can count as a liar, and the wrong settlement makes the second.

**What failed.** In [the attempt](../../experiments/wary-legs/README.md), a leg that has given up another commits on a *sure* only once all the remaining legs say it too, and aborts on a *never*. That mends this case.
But one lying leg can then have it abort beside an honest leg that has committed. The leg hears a *sure* and a *never* in both cases, and must end differently in each. So no rule at that leg can do.

**The fix.** A leg that gives up a gone one first says *waver*, on which nobody aborts. It says *doubt* only once each other leg has wavered, doubted or is gone too.
A leg that has committed on the locks never wavers, so no survivor aborts while another can still hear from it. The word takes a bit that older rules ignore, so it needs no feature, and the leg that gets the late *sure* is safe whatever rules the others have.
`spec/gone.pml` has four legs, of which two may be lost and wrongly settled. Its mutant `NO_WAVER` is rules 6, and splits. `deal.pml` stays as it was, since nobody wavers until a leg is gone.

**What no rule can mend.** Let two lost legs have committed and told the source, which pays on two endings (D6), and let both admins sign that they did not. The leg that is left may be cut off from the source, and sees exactly what it would see if both settlements were right. It must end in that case, or a lost ledger would lock it for good. So it rolls back in both.
The default is safe: `settlement sign` says that a locked leg did not commit only from a copy with the last block, or on `--roll-back-rest`. A lost leg beside a liar is two faults, as before.

**Not built.** A doubt could name the legs that its speaker has given up, and count only at a leg that has given up the same. That would also keep the survivors of three lost legs alike when two settlements are wrong. It needs a longer word and a feature, and the source could still differ from them.

**Tests.** `TestR29ALateWordSplitsNoDealThatHasLostTwoLegs` splits the deal under rules 6 and not under 7, and `TestR29ALiarsNeverDoesNotOutweighALateSureAfterASettlement` fails the first attempt. `TestR29TwoWrongSettlementsDoNotPartALegFromItsSource` shows what remains.
`TestR29ALateVoteCommitsNoDealThatASettlementHasRolledBack` and `TestR29LateWordsSplitNoDealIfOneLedgerIsGoneOrAllAreCopied` check what holds. None of this has run on real processes.
