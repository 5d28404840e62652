# After a validator was added, every rotation failed half way

An independent tester, a model, added a fifth validator to a ledger that `ferry init` had made. Each rotation became final, and its command then exited 1 without writing the network file.

**Cause.** The file had to list a node for each of the latest validators. Such a ledger's later nodes are only in its record.

**Fix.** A file that has a node for each of its first validators passes too. **Cost:** a program of the fifth release cannot read a file that has such a rotation.

**Test.** `TestAFileTakesARotationToMoreValidatorsThanItListsNodes`.
