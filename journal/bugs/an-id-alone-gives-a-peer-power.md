# A peer that knew only an ID could bar its erasure, or have it passed on

Two models' mock peers named a document that they had never had. A call kept it from erasure for seven days at a time. A result had a `Callback` send the service's own copy to a third member.

**Cause.** A call put the copy in use on arrival, and a handler could attach any copy that the service held.

**Fix.** A peer's document is in use only once that peer has shown it, and a `Callback` is not ready to attach its result's until then.

**Cost.** A service can now erase a document that an honest call is still bringing, and that call fails. An app that downloads a result's document by its ID still gets the service's own copy, which is a known issue.

**Test.** `TestA5ACallThatOnlyNamesADocumentKeepsItFromNothing`, `TestA5ACallKeepsADocumentThatItsPeerHasShownBefore` and `TestA4AServicesOwnCopyDoesNotStandInForAResultsDocument`.
