# Three nodes can supply a false state if the set grew unknown to the network file

This is open. It was a known limit. An empty node whose file knows of four validators among ten nodes takes a state from three. If all ten have since
been seated, three may lie, and with the sound nodes out of reach they can give it any state.

That node sees just what it would see beside three sound validators and six spares that never ran, where it must go on
(`TestSparesThatNeverRanDoNotOutnumberTheValidators`). Proofs of the old keys do not tell the two apart, since retired keys may be in anyone's hands.
Nor does asking for the larger set's size, which only the sound nodes would give. I found no rule that serves both, so the remedy is the admin's
network file, which has the rotations. `TestThreeOfTenValidatorsSupplyNoFalseState` shows it, as an expected failure.

A removed node that a reader's file still lists is the same case. A reader learns of the removal from the ledger's nodes within seconds. One that
hears only from removed and faulty nodes has nothing by which to know that its list is old.
