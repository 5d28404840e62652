# A copy of the state began again after each power cut

The [audit](../audit.md)'s `--aimed` found it. A replaced validator needed 25 s to copy the state, and power failed every 12 s, so two ledgers were silent for over 100 s.

A node kept its chunks in a file, but never synced it. And they were of use only while its peers still pinned the same block, which a peer does in memory.

| Option | Verdict |
|---|---|
| Peers keep a pin over a restart | Not built. A pin is Pebble's tables and two generations in memory, so every peer would write a state to its disk for one that is copying. |
| Ask for the hashes of the old chunks at a new height | Not built. Calls' keys are hashes, so a few blocks change every chunk. |
| Install the mixed state, and replay the blocks over it | Not built. Until the last of them the store would hold a state of no block, and a crash would have to know that. |
| **Keep the later writes beside the chunks, and merge them in at the import** | Chosen. No write rests on the value before it, so the last write to each key brings any earlier chunk up to date. The store still changes all at once. |

Each block's writes must match its state statement, and *f* + 1 validators must have the block. The peers have them, since they [keep their logs](../staying-level.md) for a sibling that they have not heard from.

The copy still begins again if those writes are gone, are over four times the chunks in hand, or need 256 MiB of memory. One run of the node must still last long enough to import the whole state from its own disk.

`TestACopyGoesOnAfterEveryNodeHasRestarted` shows it. It also fails without the sync, the check of the writes, or the ending of groups. The audit was not run again.
