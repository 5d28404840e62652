# `ferry backup` passed an abandoned history as whole

An independent tester, a model, repeated a backup after a vouch. It exited 0 with the false history, under the new generation's name, and `restore` took it.

**Cause.** A copy that was ahead of the nodes counted as level, and no block of it was compared with theirs.

**Fix.** The nodes must confirm the copy's last block, and the copy must fit the generation. The generation's name is written last.

**Test.** `TestAStoreThatIsAheadOfItsPeersMustStillHaveTheirBlocks`.
