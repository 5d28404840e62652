# A restore as root locked the nodes out of their archive

A tester, a model, followed the manual as root, with an archive in a directory. The old validators were stopped, and the new ones could open no gate.

**Cause.** Recoveries had begun to write to the archive, and a directory made its files as the caller. Only the nodes' own directories were handed back.

**Fix.** Whatever root writes in such an archive goes to the owner of the folder above, before it gets its name. That covers `vouch` and `settlement sign`, and mends what an earlier release left on the same path.

**Test.** `TestWhatRootWritesInADirectoryBelongsToItsUser`, which needs root.
