# One result's list of documents stopped other calls

A tester, a model, had a service list one document twice. In a vote, that made every copy of either connector exit in turn. In `ferry.complete`, it made all later long calls of the pair expire. So did documents on a deferred leg.

**Cause.** A gateway refuses a whole `Vote` request for one such list, and `Work` takes that as final. The PostgreSQL connector follows a failure by sending the first row alone, which suits calls, since they have an order.

**Fix.** The client names each of a result's documents once. A vote whose list is wrong in another way fails its own call, which also voids the later votes that counted on it. A refusal would not.
Completions and cancels have no order, so after a failure they all go again.

**Later.** Under rules 6, which have no documents, a vote that named one still ended its worker. The gateway now casts it as a result that is too large, which fails its call. It first asks whether the ledger has been upgraded meanwhile.

**Tests.** `TestAVoteWithABadListOfDocumentsFailsAlone` and `TestACompletionThatTheLedgerRefusesHoldsUpNoOther`.
