# After a failed sync, a start believed consensus files that were only in the cache

An independent tester, a model, showed this for the block log, and read the same in the recent blocks and the watermark. Linux keeps the pages of a
failed write, marked clean. A start read them, synced to no effect, and signed what they held.

A start now writes the same bytes again, and then syncs: the sound records of each `recent-N`, and both slots of `watermark`, `last-signed` and
`last-passed`, one at a time. CometBFT's log was already written afresh. `later-blocks` and the network's name are replaced by a rename after their
sync, so a partial name no longer refuses the next start.

A start writes up to four blocks again. `TestADecisionThatAStartFindsAfterAFailedSyncIsOnTheDisk` and
`TestAMarkThatAStartFindsAfterAFailedSyncIsOnTheDisk` show it.
