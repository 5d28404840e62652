# A dismissal that was overruled ended every node that started warm

An independent tester, a model, found it in the fix that has [running nodes ask](../dismissals.md#nodes-that-make-no-start). After `ferry proceed`, restarting one node at a time halted the ledger.

**Cause.** The operator's word ended with the process, and reached only the nodes that were told.

**Fix.** A node signs and stores the word against that very dismissal, and leaves it with its siblings. Its own counts, or that of over a third of the nodes. Before it stands down, a node asks its siblings for theirs.

**Test.** `TestADismissalThatWasOverruledEndsNoNode`.
