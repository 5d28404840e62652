# A disk that hung during a large block went unnoticed

An independent tester, a model, froze the disk under a block of over 1 MiB. After a minute the node was still ready, with its ports open.

Large frames are written past the page cache, through a second descriptor that was opened with package `os`, and so past the disk that times each write.
It is now opened on that disk, and made direct with `fcntl`. Such an open creates a missing file, so a frame's last page always goes through the first descriptor: a log
that was deleted then still shows as too short.

One page more of each large block passes through the cache. See `TestAHungWriteOfALargeBlockIsNoticed`.
