# An announcement that blocks refuse kept out the sound one

An independent tester, a model, saw in the code that the mempool admitted announcements which rules 6 refuse. A test confirmed it.

Any relay could put a forged rotation to another kind of root in front of a true announcement. The mempool passed over that rotation and queued the key, and every block refused it.
The true announcement was a duplicate for the ten blocks until the queue lapsed, and the relay could then do it again.

The mempool now makes the block's check, `Announcement.CheckKind`. It does so under any rules, since no sound announcement fails it. See `TestR19AnAnnouncementThatBlocksRefuseKeepsOutNoSoundOne`.
