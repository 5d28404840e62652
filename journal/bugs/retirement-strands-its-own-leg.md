# A member retired while its own leg was locked

An independent tester, a model, found it. A deal's source was lost, both survivors settled, and one leg aborted. The other ledger, whose leg was locked, retired. That closed its routes, so the leg's next question got no answer.

**Cause.** `member retire` asked the peers and counted its own outgoing calls. Only a deal's source speaks for a leg at the leaving ledger, and a source that has been settled with is not asked.

**Fix.** It also waits until its own ledger has no leg. It passes over a leg only if `--without` names a ledger of that deal with which it has not settled. No block changes. A retirement may wait for the deal's deadline, and up to ten minutes for the leg's next question.

**Test.** `TestAMemberCannotRetireWhileItsOwnLegIsOpen`.
