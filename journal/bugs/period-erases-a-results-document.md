# A period erased the document of a call that had just ended

A model stopped a relay for 15 s just as a second result named a document that the caller had. The first call's period then erased it. By reading, the same befell a document whose outcome waited for its handler.

**Cause.** A result's document was in use at no time, and rested only when it arrived.

**Fix.** It is in use from when its callee has shown it until the outcome is applied. A callee that sent the copy has shown it already. Any other's word keeps the copy from its period for seven days at most.

**Cost.** A liar that is called can put one erasure off by those seven days.

**Test.** `TestA5APeriodRunsFromAResultThatHasYetToBeFetched`, `TestA5NoPeriodEndsWhileAResultsOutcomeWaits` and `TestA5ResultsThatOnlyNameADocumentCannotKeepItForGood`.
