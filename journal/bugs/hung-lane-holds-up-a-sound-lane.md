# A hung lane held up a sound one at the source

An independent tester, a model, let one call hang at a worker, on a lane with 2,000 calls a second. From 17 s until the stall, another lane's calls waited unsaved for up to 14 s.

The hung run began a [ration](../rations.md), so the worker counted as swamped, and its ledger stated the stuck calls as a queue. The source then sent nothing. A peer speaks only when it has cause, so that word stood.

A ration now counts as a queue only once the worker has answered since it began, and such an answer releases a hung run. A peer whose last word was of a queue gets one call a second. That alone left 12 of 80 batches slow.

A worker that is truly swamped still has its hung pairs' calls stated with the rest.

`TestARunThatHangsIsNoQueueR8` and `TestAPeerWhoseLastWordWasAQueueIsAskedAgainR8` show it.
