# A reseat from a machine that gets no seat never started

A developer's test of dismissals found it.

The order seated one validator, and the restore ran only on another machine, as the manual allows when that has the latest data. The new validator took the generation from that node, and never copied its block.
It and the gateway went on waiting for three of the four former validators to show that they were in office.

**Cause.** A reader follows a set that a quorum of its present keys name. The new validator lacked the order's block, so it named the former set, and was a quorum by itself. That led its own catch-up and the gateway back to a set that would never have a quorum again.

**Fix.** A reader keeps a step back to an earlier set of its network file only if that set shows that it is in office. A node that lacks its generation's base, and finds no set in office, asks again with its own key upholding its anchor. Hashes prove the blocks up to the base. What it tells others is unchanged.

**Tests.** `TestAReseatFromAMachineThatGetsNoSeatStarts` and `TestAReaderGoesBackOnlyToASetThatIsInOffice`.
