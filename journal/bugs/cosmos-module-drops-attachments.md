# A Cosmos module's call was executed without its documents

A model gave `Caller.Send` a request with attachments. The call was saved and executed with none, and so was a deal.

**Cause.** The queued call has no field for them, and nothing looked.

**Fix.** Under rules 8 the request is refused, with the advice to send from a handler, which carries them. A transaction's result is part of consensus, so rules 7 cannot change.

**Cost.** None.

**Test.** `TestA2AModulesCallIsNotSavedWithoutItsDocuments`.
