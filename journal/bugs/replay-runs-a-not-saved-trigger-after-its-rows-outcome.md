# A replay ran a trigger on `not_saved` after the outcome of the row that it makes

A tester's storm of restores, run by a model on a machine with seven times more work than cores, ended with a row `overtaken`. Its databases were gone by then. Reading gave two causes, and a test showed each, so which one the storm met is not known.

- A backup can have an outcome in its inbox that came from no block. That was written beside the replay, which did not wait for it before it took its trigger's row for lost. 0.7.0 has this race too. An event that lacks its row now waits for such outcomes.
- A pair's withdrawn rows shared one queue. Code can make them again in another order than they were refused, and the earlier one then took the later one's block. Each now takes the first queue that has no later one.

**Cost.** A replay can leave a few more rows in `ferry.pairs`.

**Tests.** `TestAReplayTakesNoRowForLostBeforeAnOutcomeFromNoBlockIsWritten` and `TestAReplayPlacesAPairsUnsavedRowsThoughItMakesThemInAnotherOrder`.
