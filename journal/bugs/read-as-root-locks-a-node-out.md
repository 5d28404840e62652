# A read as root locked a node out of its data

An independent tester, a model, ran `calls --from` as root on a stopped node's data. The node then exited with "permission denied".

**Cause.** Opening a store writes files, and only `restore` and `vouch` gave those back.

**Fix.** Every read of a directory, and `backup`, gives what root has made to the store's owner. A command that is killed does not.

**Test.** `TestRootLeavesNoFileOfItsOwnInACopyThatItReads`.
