# A deal of two legs leaves its source in doubt while one leg is silent

An independent tester, a model, found it. One leg's ledger died after it had locked. The other committed, and the source had no outcome 45 s later.

The source ends once two legs have ended alike, since one may lie. No code changed, because both proposed cures split deals. With one witness, a lying leg tells the source that it committed, and tells the honest leg *never*.
It can do the same if its ending must carry the other leg's attested lock. `spec/two_legs.pml` finds both splits, and none under the present rule.

The deal touches a ledger that is out of reach, so it may wait. It ends when that ledger is back, or with a settlement.
