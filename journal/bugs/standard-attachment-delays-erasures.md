# A document in constant use kept others past their period

A model attached two standard documents to every result. A passport with a period of 60 s was then kept for 127 s or more, and a busier service would fall behind without bound.

**Cause.** Each use queued a rest, and each look passed over 64 stale ones and then paused.

**Fix.** A copy has one place in a linked line, and leaves it when a call takes it. So no rest is stale, and the state no longer grows with each use.

**Cost.** A rest writes up to five small records in place of two.

**Test.** `TestA5ADocumentInConstantUseDelaysNoOthersErasure`.
