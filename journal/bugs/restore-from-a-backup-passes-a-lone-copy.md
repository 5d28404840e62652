# A restore from a backup passed over a lone copy of the next block

A model that read the code suspected it, and a test showed it. The archive had lost all but one copy of a confirmed block. `restore` took a backup from just before that block.

**Cause.** One validator's copy proves nothing, and was taken for no block.

**Fix.** For a command it now leaves the archive unheard, as a sibling's bare claim does. A restore from the archive runs that block again. A starting node still goes on, or one faulty validator could hold up each cold start.

**Cost.** After a crash under load, a restore from a node's data may have to be from the archive instead, or name the archive with `--without`.

**Tests.** `TestARestoreFromABackupHeedsALoneCopyOfTheNextBlock` and `TestALoneCopyIsNoProofAndNoDenial`.
