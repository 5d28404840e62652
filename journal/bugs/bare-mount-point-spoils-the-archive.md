# Six seconds of a bare mount point spoiled the archive

An independent tester, a model, put an empty directory in the archive's place for six seconds, and lost the site 40 s later. The ledger could not be restored, and `doctor` had found nothing.

Validators wrote their copies to the empty directory, and signed. The archive came back with a gap, which they would have seen only at their next survey, within ten minutes.

A process now remembers the directory in which it has seen one of the ledger's folders. Another directory without that folder counts as an archive that is down, for reads as for writes.
An archive that is emptied in place, or mounted again, works as before.

**Cost:** one more `stat` for each operation. If a lost archive is replaced by an empty directory under running nodes, they wait until the operator makes the folder that their error names. As before, a lost archive gets a new checkpoint only at the next survey or restart.

`TestABareMountPointIsAnArchiveThatIsDown` fails without the fix.

## At a start

A node that started beside the bare mount point still took it for a new archive, as after a boot whose mount comes late. It now keeps what it remembers in a file beside its watermark, with the archive's path. A move to another path therefore begins afresh, and commands, which may be given any copy, do not read it.

**Cost:** one synced write whenever the directory's inode changes. An operator who replaces a lost archive by a new directory must make the folder even if the nodes were stopped.

`TestANodeThatStartsBesideABareMountPointLeavesNoCopyThere` and `TestNodesThatStartBesideABareMountPointWriteNothingThere` fail without it.

## What is left

A node with no such file cannot tell. Take a ledger's only node on a new machine, with its data copied there. In one run its operator has given it an empty directory, since the archive is lost. In the other the archive is not mounted. Its files, that directory and every member's answer are the same, and a mark in the archive is out of reach in both.
So it must write in both or in neither. Neither would have every founder and every move need a step that 0.7.0's manual lacks. A node with siblings could ask them whether they see the folder, which was not built: one such node is a fault that the others' copies make up for.
`TestANewNodeThatStartsBesideABareMountPointLeavesNoCopyThere` shows it.
