# A rehearsal's empty node wrote its lists to the real archive

`TestARehearsalLeavesTheArchiveAndThePeersAlone` failed once on a busy machine, in a model's run: one node's object of lists had changed.

**Cause.** An empty node knows of no rehearsal until it takes the generation from its siblings, and nothing kept it from shelving lists before then. This was read from the code, and the race was not repeated.

**Fix.** A node shelves nothing until it has a state. That delays its first write by 2 s at most.

**Test.** `TestANodeShelvesNothingUntilItHasAState`.
