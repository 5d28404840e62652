# A write to an archive directory could hang for good

A model suspected it, and another showed it on four validators, by delaying one node's sync of the directory with `strace`. That node pinned none of the next 1,800 blocks, which its siblings archived.
The same goroutine frees its disk, and lets it answer after it has copied the state.

Reads had a limit on silence, and writes had none. A sync shows no progress, so a write now gets 30 s, and a second more for each 64 KiB. The node then went on by its siblings' pins.

A write that was abandoned may yet land, and a manifest could then overwrite a later one. Attempts would also use up the turns of reads. So a node has one write under way at a time, abandoned or not.

**Cost:** a directory that is slower than that takes no blocks, which stay on the node. A move's writes and those of new spans take turns.

`TestAWriteToADirectoryThatHangsEnds` shows it.
