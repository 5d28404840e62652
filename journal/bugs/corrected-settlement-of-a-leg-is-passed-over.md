# A corrected settlement of a leg was taken, and passed over

An independent tester, a model, settled a leg as executed, and then applied a file that had it rolled back. The command succeeded, and the deal ended as executed.

**Cause.** `apply` compared a file with earlier ones only for calls that a fresh draft lacks. A leg stays in the draft while its deal waits for another.

**Fix.** It compares those too, and refuses the file.

**Test.** `TestAnOpenLegKeepsTheOutcomeThatAnEarlierSettlementGaveIt`.
