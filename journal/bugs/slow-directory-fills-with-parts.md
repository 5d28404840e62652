# A slow archive directory took no span, and filled with copies of one part

An independent tester, a model, found this in the [limit on writes](hung-write-holds-the-archiver.md), before its release. It delayed each sync of the archive's folders by 11 s, with `strace`.
The node archived nothing, where it had gone on slowly before, and left five copies of its first part in 165 s.

**Cause.** A write syncs a file and three folders, and had one limit for all of them. It landed after it was abandoned. The next attempt sealed the part afresh, which gave it another name, and nothing is ever deleted.

**Fix.** The limit starts again with each sync. A writer also keeps a sealed part until it is written, so its attempts have one name, in a bucket too.

**Cost.** A write can take up to five limits, counting its wait for its turn. A writer holds one more copy of a part while the archive is down.

`TestAWriteWhoseSyncsAreAllSlowSucceeds` and `TestAttemptsAtAPartLeaveOneObject` were seen to fail without the fix.
