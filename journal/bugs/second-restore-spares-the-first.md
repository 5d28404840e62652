# A second restore of the same data stopped nobody

A tester, a model, gave up a restored site before its first block, and restored at another. Both printed one generation. The first site then confirmed a call, and the second never answered.

**Cause.** A generation's name follows from its base, and a restore spares the one that it enters.

**Fix.** Unless it is named, a generation that has a gate is passed over, and so is stopped.

**Limit.** A site that has not started has no gate, and looks like another machine of the same recovery. If both sites then start, their names in the archive let only one sign.

**Test.** `TestASecondRestoreOfTheSameDataStopsTheFirst`.
