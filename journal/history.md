# An index beside the blocks, and an archive that nodes check

## The problem

A stream with no cursor read every block, whatever it was for. Nothing listed calls by time. A node's history grew by
about 250 bytes a call and could not be freed.

## Where the index lives

| Option | For | Against |
|---|---|---|
| In the broker's state | Every node has it at once, and a copied state brings it. | Each validator pays while the block waits. It cannot cover blocks made before it. |
| An entry for each call, on the node | A listing reads no block. | It grows with calls, which the archive is meant to stop. Not built. |
| A word for each kind of call and 64 blocks, on the node | It grows with blocks, and can be made again. | A listing reads whole blocks. |

The third was chosen. Blocks that are not indexed are scanned, so no answer depends on the index being up to date.

On a busy 32-core AMD EPYC, `go test ./internal/storage/history -bench .` took 175 ns to index an outcome. It took 37 µs to find
that a service has no calls in an hour of blocks, and 127 µs in a month. After 2.6 million calls with an archive in MinIO
on the same machine, `ferry calls` listed a quiet service's 11 in 0.08 to 0.12 s, and a busy one's 294,782 in 2.9 s.

## Who writes the archive

Nodes' records of a block differ in attestation and timings, so two writers make different objects. A conditional put
would settle the race, but not every store has one. Instead parts are named by their digests and the manifest comes last,
so a race leaves two true copies. Nodes take turns only to make that rare.

A node never overwrites a manifest that it disagrees with: a node with the wrong key would destroy a good archive.

| 20,000 calls/s, own keys, 250 ms blocks, one run each, beside other work | Kept a call | CPU a call |
|---|---|---|
| No archive | 290 bytes | 145 µs |
| MinIO, whose own CPU is not counted | 37 bytes | 140 µs |

The difference in CPU is noise.

## What went wrong

- The proof of a ledger's encryption key is in an old block, and was read while publishing. An archive that hung would
  have stopped the ledger. Those few blocks now stay on the node, and a missing one is fetched in the background.
- Look-ups share a request, so one archived call would have held up 59 others. A shared request now refuses the archive.
- The index was closed when a validator unloaded its state to catch up, and the validator then crashed. Only a scenario
  that wiped a disk showed it.
- Flushing the index after every span left a month of blocks unindexed after half a minute. A backlog now gathers in memory.

## A test that starved

The test of power cuts once gave up after 60 s in ten of its fifty cuts, under the race detector with all packages running. I suspected a hang after a cut, and then
slow syncs. But one of the ten was a plain first start, they were the cuts with the most work, and a trace showed 2 s of syncs in all.

A third of the time was the kernel's, in flushing other cores' page tables. The detector maps fresh shadow memory for each large allocation, and each of its pages
interrupts every core that the process runs on. So 32 cuts at once shared one queue, and each one's limit timed them all. I reproduced 11 s, and not 60.

| Two runs each, at a load of about 110 | Page faults | Slowest cut, s |
|---|---|---|
| Before | 1.19 and 1.22 million | 7.0, 7.4 |
| An object is read into memory that is allocated once | 0.68, 0.69 | 6.2, 5.9 |
| And four cuts run at a time, with the same limit | 0.67, 0.66 | 1.1, 1.1 |
