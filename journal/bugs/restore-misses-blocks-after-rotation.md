# `restore` took old data that ended in a rotation

An independent tester, a model, found it with real processes. The data was of a node killed between deciding a rotation and storing it. The peer and
the archive both had later blocks, and `restore` exited 0.

The tip had the height of the decided block, and the validators from before it, so nothing that the new ones had signed could be checked.

`restore` cannot run that block, since it has no contracts. It now also accepts a proof under any set that the block's transactions ask for. A
starting node runs the block, and searches again. It costs nothing. `TestDataThatEndsInARotationYetToBeRunKnowsTheNextValidators` shows it.
