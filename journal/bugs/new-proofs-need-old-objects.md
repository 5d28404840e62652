# The proof of a new call failed when the archive had lost an old rotation

An independent tester, a model, rotated a ledger, let that block move to the archive, and took the archive away. A call made a moment
before could not be proven, and once the object was lost no call ever could again.

A proof has every rotation, and read each as an ordinary block, though nodes keep those blocks' statements and attestations. A reader who asks
for no more than a rotation's proof now gets the kept one. That has no time, so a reader who needs the time asks for a section too. Nodes that
give the time and nodes that do not cannot bear each other out, but of any 2*f* + 1 sound nodes, *f* + 1 are of one kind.

`TestR14ANewCallsProofNeedsNothingFromTheArchive` failed with a lost object without the fix.
