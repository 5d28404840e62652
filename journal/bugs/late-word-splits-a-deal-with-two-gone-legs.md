# A late word splits a deal that has lost two legs

This is open. A model suspected that a vote which a relay delivers late could undo a settlement. Another reproduced a split among brokers, under rules 5 and 6.

**What holds.** A delivery that comes before a settlement voids its draft, and one that comes after it is refused. So a late vote commits nothing at the source. A search of 12,000 random orders of deliveries and settlements found no split. It also missed the one below, which was found by reading.

**What splits.** Two of a deal's four legs are lost. One has committed, and a relay holds its *sure*. It leaves no copy, and its admin signs with `--roll-back-rest`.
The first survivor settles with the other lost leg, and says *doubt*. The second settles with both, has every doubt, and aborts. The first then gets the late *sure*, and commits.

**Cause.** The protocol bears one liar. A settlement says *never* for a leg that was locked, which no honest leg does alone. So each gone leg can count as a liar, and the wrong settlement makes the second.

**What failed.** In [the attempt](../../experiments/wary-legs/README.md), a leg that has given up another commits on a *sure* only once all the remaining legs say it too, and aborts on a *never*. That mends this case.
But one lying leg can then have it abort beside an honest leg that has committed. The leg hears a *sure* and a *never* in both cases, and must end differently in each. So no rule at that leg can do.

**What is left to try.** The other survivor could wait with its abort until each remaining leg has said that it too has closed the gone legs' routes. That needs a new word, which ledgers under rules 5 would never say, and a new model in `spec/`.

**Tests.** `TestR29ALateWordSplitsNoDealThatHasLostTwoLegs` shows the bug, and `TestR29ALiarsNeverDoesNotOutweighALateSureAfterASettlement` fails the attempt.
`TestR29ALateVoteCommitsNoDealThatASettlementHasRolledBack` and `TestR29LateWordsSplitNoDealIfOneLedgerIsGoneOrAllAreCopied` check what holds.
