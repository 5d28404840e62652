# An empty validator and its siblings waited for each other

An independent tester, a model, found it. After a loss of power one validator stayed down, and another came back with a new disk and a network file that withholds the archive. The ledger stayed halted.

**Cause.** The node starts no engine until its siblings name the archive, and they refused that question while they lacked a quorum.

**Fix.** A node tells a sibling its archive whether or not it serves. Asking for the stored answer would have been wrong: a node of the fifth release leaves the archive out of that, which reads as having none. **Cost:** none.

**Test.** `TestANodeThatDoesNotServeTellsOnlyASiblingItsArchive`.
