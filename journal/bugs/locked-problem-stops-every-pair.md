# A locked problem stopped the PostgreSQL connector

An independent tester, a model, gave a verdict up in a transaction that also deleted its problem, and stayed open. No pair moved until it had ended.

**Cause.** The pair's next report waited for that row, and a report that fails ends the term. Each new term then waited for the same row, to delete it.

**Fix.** Both pass over a problem that is locked. A failure that lasts is reported again.

**Test.** `TestAProblemThatIsLockedHoldsUpNoOtherPair`.
