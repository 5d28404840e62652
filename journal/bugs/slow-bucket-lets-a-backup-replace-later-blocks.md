# `restore` went on when the archive was slow

An independent tester, a model, found it. The bucket needed over 10 s for its last block. The command took the backup, and 24 saved calls were lost.

It gave the archive 10 s in all, and only noted a failure.

It now waits for the read, and refuses if that fails, unless `--without` names the archive.

`TestAColdStartHeedsTheArchive` shows the refusal.
