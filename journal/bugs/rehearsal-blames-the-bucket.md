# A rehearsal's second machine said that the real bucket lacked objects

A tester, a model, restored it 33 s after the first, beside a busy ledger. The real validators had deleted the checkpoint before the rehearsal's base, and the refusal advised putting objects back.

A rehearsal writes nothing to the bucket, so it cannot keep them from pruning. The refusal now names the way that works, which is a copy of the first machine's data, and the manual begins with that. The tester's script wants the second machine to read the bucket, and stays wrong.

**Test.** `TestARehearsalWhoseCheckpointIsGoneIsToldToCopyItsFirstMachine`.
