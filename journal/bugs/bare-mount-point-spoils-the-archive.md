# Six seconds of a bare mount point spoiled the archive

An independent tester, a model, put an empty directory in the archive's place for six seconds, and lost the site 40 s later. The ledger could not be restored, and `doctor` had found nothing.

Validators wrote their copies to the empty directory, and signed. The archive came back with a gap, which they would have seen only at their next survey, within ten minutes.

A process now remembers the directory in which it has seen one of the ledger's folders. Another directory without that folder counts as an archive that is down, for reads as for writes.
An archive that is emptied in place, or mounted again, works as before.

**Cost:** one more `stat` for each operation. If a lost archive is replaced by an empty directory under running nodes, they wait until the operator makes the folder that their error names. As before, a lost archive gets a new checkpoint only at the next survey or restart.

`TestABareMountPointIsAnArchiveThatIsDown` fails without the fix.

**Still open:** a node that starts beside the bare mount point takes it for a new archive. A fix needs a stored note, which must agree with moves, restores and new disks. That has not been tried.
`TestANodeThatStartsBesideABareMountPointLeavesNoCopyThere` shows it.
