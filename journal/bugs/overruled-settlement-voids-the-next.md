# Overruling one settlement voided the next

A review read it, and a tester showed it; both were models. An operator overruled a settlement that had been called off. After a second, real one, the ledger woke beside the survivor and saved a call to it that could never end.

**Cause.** An overruling was kept as the dismissal's sentence, which named only the survivor.

**Fix.** The sentence has the settlement's hash. An overruling that 0.7.0 stored voids only the settlement in the same note. An unused file [no longer needs one](../applied-settlements.md).

**Cost.** A node may ask once more about an applied settlement that was overruled under 0.7.0.

**Tests.** `TestAnOverruledSettlementHidesNoOther` and `TestANodesOwnNoteFromTheLastReleaseKeepsItsMeaning`.
