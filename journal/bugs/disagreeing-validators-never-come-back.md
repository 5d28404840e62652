# After an even split, neither cure brought the ledger back

An independent tester, a model, found it in the fixes for `late-archive-stops-nothing` and `restored-ledger-ignores-its-archive`. Two validators had other contracts, and both halves had left copies of one block.
The sound pair then exited at each start, and a restore from their data was refused.

**Cause.** Two copies passed for proof of another history, though they were only another result of the same decision.

**Fix.** A validator heeds only a block of another time. At a generation's base, only an attestation counts.

**Test.** `TestAnotherResultOfOneDecisionIsNoOtherHistory`.
