# A copy of the state began again whenever its node restarted

The [audit](../audit.md) found it: repeated faults kept a node empty, because an import is invisible until it is whole.

The peers keep a node's pin for two minutes after it last asked, so only the chunks were lost. The node now appends each confirmed chunk to
`incoming-state` in its data directory. After a restart it asks whether that state is still pinned, imports what it has, and goes on. The
file is never synced: its checks are chained from the block's commitment, so a torn or stale part is copied again.

The cost is a second copy of the state on disk until the import ends. The file is given up when less room is free than it takes. A node
that stays away for over two minutes, or whose peers have restarted, still begins again, since that state is gone.

`TestACopyGoesOnAfterARestart` shows it.
