# A ledger's cost among many members

## The problem

A ledger paid for every listed member, whether or not it dealt with that member. Among 1,000 members:

- The registry was one JSON value. Each record made every validator of every ledger write 4.65 MB and decode it again. Each gateway
  then fetched it from several nodes, and each process read the whole network file again.
- `member join` took 182 s of CPU, since it validated the network after each member, and validation was quadratic.
- A quiet node read every peer's route after every block, and hashed every record every 2 s to ask its own ledger for news.

All figures are from one 32-core machine with a load average of 50 to 300. They are CPU times and bytes unless they say otherwise,
from single runs, and the same CPU time swung by up to a half between runs.

## How the registry is stored

| Option | Why not |
|---|---|
| A key for each name | The store has no scans, so a list of names is needed too, and that is one large value again. |
| A linked list by name | It keeps the order, but cannot be prefetched. An adapter would make 7,000 requests in turn when it starts. |
| Serial numbers with holes | A member that keeps replacing its relays would make every cold read longer, for good. |
| Positions, and a log of changes | A reader can only go forward from a version that it has. Nodes also read earlier states, and blocks that are lost. |
| **Positions, and a stamp for each page of 32** | Chosen. |

Only the last was built. Peers, relays and members each have a key for each position, and an index of stamps. A stamp hashes every change
that its page has had, so a reader compares stamps with whichever version it decoded last, and reads the pages that differ. A removal
fills its gap from the end, so relays and members lose their order. Peers are never removed and keep theirs. Services, tokens and gateways
are the ledger's own, and stay in the JSON value. The first save under rules 5 is the whole migration.

The block that makes a change reads it back as any other reader does, so a cached registry cannot differ from a decoded one.

`go test ./broker -run none -bench 'Record$'`, with five relays a member:

| One record | Among 60 | Among 1,000 |
|---|---|---|
| Rules 4, with linear validation alone | 6 ms, 279 kB written | 78 ms, 4,653 kB |
| Rules 5 | 0.46 to 0.63 ms, 3.0 kB | 0.38 to 0.44 ms, 4.0 kB |
| Rules 5, and it replaces a relay | 0.59 to 0.63 ms, 3.4 kB | 1.4 to 1.6 ms, 9.1 kB |

These are wall times. The floor is the record's own 2.5 kB. A change to the relays still copies and validates that list in memory, and the
host indexes it again. Persistent trees would end that, but would change the type that every reader of a registry uses, to save a millisecond.

## What follows a change

| Who | Before | Now |
|---|---|---|
| The host's roles | Compared every relay with every member, and hashed every record. | Keeps its maps while the relays are the same, and hashes the records that changed. |
| A gateway | Fetched the whole registry after any notice. | Asks with `own_only`. Nodes ignore that under rules 4, where an older sibling's answer would differ from theirs. |
| The poll of the own ledger | Sent 8 bytes for each record, which the node compared in quadratic time. | Compares one digest, with nodes that have given one. |
| The poll of the files | A `stat` of each record, and a whole `Load` after any change. | Two `stat`s, with a full look after a change and every 30 s. It reads only the records that changed. |
| The mempool | Three reads for each peer after each block. | Reads the routes that the block moved. |

The broker records which routes a block moved, since an adapter sees only states. The first version counted such blocks. A count cannot tell two
histories apart, so it became a hash of the moves. That version left a new ledger with no mark until its first delivery, which only a
profile showed: the mempool was still a third of a quiet node's CPU. With a mark at genesis, 20 s cost 245 ms and no longer 313.
Every block of every test on `brokertest` checks that no receiver moves unnamed. The other rows were not measured one by one.

## A quiet node

One CometBFT ledger of four nodes with a block each second, its gateway and two relays, and ten simulated peers. No calls were made. The other
members were listed with four nodes and two relays each, and were down.

| | Fourth release, 60 | Fourth release, 1,000 | Now, 60 | Now, 1,000 |
|---|---|---|---|---|
| A node's CPU in 20 s, two nodes | 197, 251 ms | 1,683, 2,235 ms | 231, 237 ms | 237, 253 ms |
| Its sockets | 22 | 22 | 22 | 22 |
| Its live heap | 10.9 MB | 39.3 MB | 9.3 MB | 30.5 MB |
| Its resident memory | 89, 95 MB | 212, 223 MB | 91, 99 MB | 187, 195 MB |
| A gateway's CPU in 20 s | 39 ms | 148 ms | 40 ms | 35 ms |
| Its resident memory | 62 MB | 79 MB | 76 MB | 126 MB |
| `member join`, CPU | 0.4 s | 182 s | 0.3 s | 1.8 to 4.1 s |
| `status`, CPU | 0.3 s | 2.3 s | 0.4 s | 0.8 s |
| `doctor`, CPU | 0.3 s | 3.1 s | 0.4 s | 1.2 s |

The present nodes had been restarted one at a time, and the release's had not. A node that has started cold keeps asking the members that
are down for later blocks, at lengthening intervals, and the release's figures may include some of that.

Among 1,000 members, three runs gave wall times of 1.2 to 2.0 s for `member join`, 0.5 to 1.6 s for `status`, and 1.5 to 2.3 s for `doctor`.
`member join` validates all members together, and halves the list only to find a clash. That alone left 29 s of wall time, in 2,000 syncs on a busy disk, so
it now writes 128 records at once and syncs the directory once. `status` and `doctor` ask only the ledgers that have had calls, in a network of over 64.

When relays came to attend only a few ledgers, `status` and `doctor` worked out all the posts of every relay, and rose to 2.6 to 3.8 s of CPU. They now ask only whether each relay
attends an own ledger. Three runs then gave 0.8 to 1.3 s of wall time for `status` and 1.0 to 1.4 s for `doctor`, each with under 1 s of CPU, at a load average of over 300.
`member join` took 1.9 to 2.9 s in six runs of nine, and 7 to 14 s in the others, for no more CPU. The shared disk is the likely cause: just before one of those, `member init` alone took 4 s.

## What is left

- **Memory misses the target of 1.25 times.** A node holds each record three times: in its genesis, in its registry and in the directory. The
  collector lets the heap grow to three times what is live.
- A rotation still seals every route, and a new key goes to every ledger. Neither costs a quiet node anything, and skipping unused routes
  changes R14: such a route would have to take the chain of handovers at its first call.
- A scrape has eight series for each peer.
- A relay used over half a core to dial the ledgers that were down.
