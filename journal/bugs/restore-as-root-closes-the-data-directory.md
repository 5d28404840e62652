# A restore as root on a new machine locked the node out

An independent tester, a model, ran `ferry restore` as root where `data/` did not exist. The node's own directory went to its user, but `data/` stayed root's, with mode 700.

**Cause.** It was made as a parent of the node's directory, and only that was handed back.

**Fix.** `restore` and `vouch` first make `data/` as other commands make directories, for the owner of the one above.

**Test.** `TestRootLeavesNoFileOfItsOwnWhenItRestoresOnANewMachine`.
