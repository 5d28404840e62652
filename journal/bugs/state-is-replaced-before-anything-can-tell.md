# A state was replaced before anything could tell whose history it was

The model that mended [a repeated backup](backup-overwrites-the-true-history.md) left this, and another showed it in a test. If the peers had let go of a node's last block and the next, it copied their state over its own. That may have been the only state of the true history. A backup did the same if it could not read the archive.

**Cause.** "Unknown" passed for "the same".

**Fix.** A state is replaced only once something shows that the peers' history has the node's last block. That is their block of that height or the next, or the line in their catalog, which outlasts the block and needs no archive. For spans from before the catalog it is their pins. A node now shows its catalog to its own key too, which a backup has.

The first version asked only for a span's page, which does not exist until the span is complete. `TestValidatorReturnsAfterItsPeersHaveForgottenItsUnattestedBlock` then halted, so a node also gives a recent line from its state.

Keeping the old state beside the new one would need no answer. But it takes twice the disk, and a command to bring it back.

**Cost.** One more question before a copy, if the peers lack both blocks. If nothing can tell, the node does not vote until its operator moves its data aside, as its log says. It used to vote, and to answer nothing until then.

**Tests.** `TestAStateIsReplacedOnlyOnceSomethingShowsThatItsHistoryGoesOn` and `TestAStateIsKeptWhileNothingShowsItsNextBlock`.
