# What liars can still do to a deal

Two things were listed as open. One cannot be mended in Ferry. The other could be, at a price, and was not.

## A lying source gives its legs things that do not match

Ferry cannot prevent this for contracts that check no [terms](deals-terms.md). A leg is shown its own payload and only the digests of the others, and Ferry does not know what any payload means.
Take a deal whose payloads are "pay 100" and "ship 5 tons". Between one pair of members that is the agreed price, and between another it is a fraud. Every ledger gets the same bytes in both cases, so any rule that refuses the second refuses the first.
Showing every payload to every leg changes nothing, since only the contracts know the price. The most that Ferry can do is to guarantee that all legs were shown one text, and that none commits unless its contract reads that. Terms do both.

## Two liars split a deal

The source tells one honest leg to commit and another to abort, and a third leg tells the first that it is sure. `TestD5TwoLiarsSplitNoDeal` shows it, as an expected failure.

A leg commits on the source's word and one other leg's, because of a promise: once one honest leg has ended, the others end without the liar. If that liar is a leg, those two words may be all that ever comes.
Two liars can say the same two words. I worked these through on paper, and built none.

| Option | Why not |
|---|---|
| Commit only on every leg's own word that it will never abort | It is safe against any number of liars. But one silent leg then locks an honest one for good after another has committed, which is a fault that today is withstood. |
| Wait for all legs but one | With three legs that is today's rule. With more it takes more liars, but needs a further round of words so that the honest legs can still end. |
| Forward the attestations of the words on which a leg committed | It could give both promises. It has [the problems](deals.md) for which it was first rejected: a third ledger must check old roots, and a liar can rotate without bound. |

Each is a new protocol between ledgers, with a feature for peers to name, a new model in `spec/deal.pml`, and new cases for settlements. So this is not shown to be impossible. It is outside the fault model, which allows a deal one liar, and is a known issue.

### Two more rounds

An attempt to prove that it takes forwarded proofs failed, and gave a design instead. A leg that has itself heard every lock is *ready*, and never doubts, so no honest leg can then abort. It commits only if it is ready, and on three echoes that all are, of which the source's is one.
[The model](../experiments/two-liars/README.md) has three legs that have all prepared, and leaves out the source's own outcome and settlements.

| Rule | Liars | Result |
|---|---|---|
| Today's | The source and a leg | A split, in 14 steps |
| With echoes | The source and a leg | No split, in 129,710 states |
| With echoes | Either one | No split, and every honest leg ends once one has, in 126,124 states |

So a fix exists for three legs. It was not built: each deal would take two more trips, every member of it would need a new feature, and the settlements' cases would have to be worked out again. More legs were not modelled.
