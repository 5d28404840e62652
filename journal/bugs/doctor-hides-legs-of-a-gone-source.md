# `doctor` hid the legs of a source that was gone

An independent tester, a model, found it. A ledger had settled with a deal's source, and its leg waited for another survivor. `doctor` found no problem.

**Cause.** A ledger that has left is dropped from the snapshot with its routes, which hold those counts. A frozen route's counts were passed over too.

**Fix.** `doctor` reports overdue calls and legs in doubt whatever has become of their source.

**Test.** `TestDoctorCountsWhatIsStuckFromALedgerThatHasLeft`.
