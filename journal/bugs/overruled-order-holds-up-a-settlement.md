# An order that was given up made a settlement doubt a whole archive

It was a known issue, which a model had found. A member still showed the order, and the notes that overruled it were lost with the nodes.

**Fix.** The nodes keep those notes in the archive, beside what they keep for other members. Each is signed by its node, and a reader counts them as it does a sibling's.

**Test.** `TestAnOverruledOrderHoldsUpNoSettlement`.
