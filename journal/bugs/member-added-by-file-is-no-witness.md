# `member add` made a newcomer the only witness

An independent tester, a model, added a member by file while the only older one was down. A backup from before then started without asking the newcomer, and denied a call that it had executed.

**Cause.** Only `member approve` first had an older member take a block.

**Fix.** Every signer of a change that registers a new peer takes that step, and the newcomer does not count as its keeper. An endorsement needs none, since the endorser names the newcomer to a cold start.

**Cost.** Those commands take up to 2 s longer, and need an older member or `--without`.

**Test.** `TestNoCommandMakesANewcomerTheOnlyWitness`.
