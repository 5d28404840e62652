# A settlement of 3,900 committed deals or more could not be repeated

A model suspected it, and a test on real processes showed it. The second `settlement apply` refused, and said that a committed deal "may have rolled back". One that was cut short after the closing could not be finished.

**Cause.** `apply` left out a first part whose deals had all ended at the survivor. A repeat looks for each committed deal in the admins' log, and did not find those.

**Fix.** Before it closes the routes, `apply` makes every part that has a deal which the log lacks.

**Cost:** one more change, with its approvals, for each such part.

**Test.** `TestASettlementWhoseFirstPartHasOnlyEndedDealsCanBeRepeated`.
