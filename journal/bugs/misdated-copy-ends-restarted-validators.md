# One validator's misdated copies ended a restarted node

An independent tester, a model, had a validator date its own off-site copies 1 ms late. A sound node then exited with `its ledger has two histories` at each start.

**Cause.** Signers were counted by a block's commitment, and the time was taken from the last copy that was read. No voucher covers it.

**Fix.** They are counted by commitment and time together, and a voucher counts only in a copy that has its signer's name.

**Test.** `TestOneValidatorsDateMakesNoRival`.
