# A replay ran an unsaved row's trigger too early

A tester, a model, had a peer pay an account, and then cancelled a row whose trigger paid that money on. After a restore the trigger ran before the credit. If it paid only what was covered, it paid nothing, and the peer collected the same money again. If it always paid, the replay stood still. No release had this bug.

**Cause.** The fix for [triggers that run too late](trigger-on-an-unsaved-row-is-replayed-late.md) ran them at the replay's start, although no block says when they had run.

**Fix.** That fix is [undone](../limits-of-a-replay.md#outcomes-that-are-overtaken).

**Cost.** The older bug came back, until a second fix under rules 8.

**Test.** `TestAReplayRunsATriggerOnAnUnsavedRowAfterTheVerdictsThatPrecededIt`.
