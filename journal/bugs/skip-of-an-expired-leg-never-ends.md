# The skip of an expired leg was "not skipped yet" for ever

An independent tester, a model, skipped a `Prepare` whose deal had expired. Each repeat of the command told the admin to repeat it.

**Cause.** The command read verdicts only for an `Execute`. Likewise it looked a key up only for a `Send`, and not for a `Propose`.

**Fix.** It treats a deal's two handlers as it does a call's.

**Test.** `TestASkipOfADealThatHasGotPastItsHandlerSaysSo`.
