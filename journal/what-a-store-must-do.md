# What a store must do

A fence needs a name that only one writer can take, and a small object that changes only from the version that was read.

**Conditions.** A bucket gets `If-None-Match` and `If-Match`. A directory takes a name with a hard link, and swaps under a file lock. An answer can be lost, so a
write that is refused reads the object, and succeeds if that has its own content. Each upload has a new key, so the comparison is of plain text.
MinIO of January 2025 lets `If-Match` match a missing name, so a swap reads first. A bucket that is emptied between those two requests still gets the object back.

**The probe for a fence** breaks each condition once, and reads and lists what it wrote. Only a flaw that the store has shown makes it unfit. A denial or silence
leaves the question open. It cannot see a store that heeds conditions only in calm. It has run against directories, MinIO and the tests' bucket, and no hosted store.

**A lock is no policy.** The probe for versions took any refusal to delete for safety, so a retention of one day passed it. The text of a refusal differs by store,
and reading the retention needs another permission. The probe now also deletes the null version of its object, which no lock covers. The price is that a lock of a hundred years fails too, until a policy stands beside it.

**Pruning** deleted one object at a time. With 200 ms blocks and a bucket 100 ms away, a tester, a model, saw 20 copies a second come and 9 go. It now has 16 deletions
under way. Each validator writes about one copy at a time, so that should outpace up to about 16 validators at any distance. Batch deletion was not tried, since not every store has it.

**A slow archive** is one for which 24 of the last 32 blocks waited over 150 ms, and over half the time between blocks. A mean would blame the store for one outage.

**A new member** on real hosts must name a bucket or give `--no-bucket`. Ferry cannot make a bucket for it. On loopback all nodes share a disk and no other machine reaches them, so such a trial is not asked.
