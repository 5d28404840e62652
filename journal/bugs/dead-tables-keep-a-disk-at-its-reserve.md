# Replaced records kept a small disk at its reserve

An independent tester, a model, rewrote 143 MiB of records on a disk of 1.2 GiB. The idle node then refused every call.

**Cause.** Pebble compacts only as checkpoints pile up, and refused calls bring none. The store also pins Pebble's files until its next generation, so a compaction alone would have freed nothing.

**Fix.** With under twice its reserve free, a node [sweeps](../sweeps.md) its tables. The tester's script now ends with 1,008 MiB free.

**Cost.** While a disk is that full and the state changes, compactions take up to a quarter of one goroutine's time, with the writes that go with that.

**Tests.** `TestAnIdleStoreGivesALowDiskTheRoomOfReplacedRecords`, `TestASweepThatWouldFillTheDiskEndsAndLosesNothing` and `TestSweepsChangeNoSnapshot`.
