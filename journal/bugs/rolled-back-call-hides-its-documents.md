# A rolled-back call left documents that nobody was told of

A model cancelled a call of whose two documents one had come. That one was charged for good, nothing named it, and the resend failed with `over_quota`.

**Cause.** The verdict listed all of a call's documents or none.

**Fix.** It lists those that have come.

**Cost.** None.

**Test.** `TestA3AVerdictNamesTheDocumentsThatHaveCome`.
