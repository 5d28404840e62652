# A quiet process's memory, and a large network's start

## The problem

A quiet node seemed to hold 95 MB among 60 members and 190 MB among 1,000, so 300 members seemed not to fit in 128 GiB. Starting 250 ledgers took over a minute.

**55 MB of each process was the program's file,** which a machine holds once. The benchmark counted it for every process, so 36 of the 52 GB that it reported for 120
members did not exist. Telling the kernel to unmap those pages would lower the figure and free nothing, so that was not done. The figures below are of private memory.

## Room for garbage

The heap grew to three times what was live, in huge pages, however slowly the garbage came. A collection costs about 20 ms even for a small heap, and its cost in
each second falls with the room. The sum of that and the room's own cost is least when the room is the square root of the rate of garbage, times what a collection scans, times a constant.

Three constants ran side by side, on different validators of one network like `trade-small` at 2,000 calls/s. It was one run, at a load average of 260. Each cell has ms of CPU a second, and MB:

| The constant, in seconds | 20 | **80** | 320 |
|---|---|---|---|
| 100 validators of small members | 32.3, 35 | 29.5, 42 | 28.9, 43 |
| 48 of larger members | 40.0, 44 | 39.6, 54 | 44.9, 53 |
| 21 of hubs | 130, 126 | 146, 133 | 133, 123 |

Only the first row has enough validators to mean much. From 80 on, the old bound of twice the live heap holds for most of them, so the rule saves little on a working node.
A quiet one among three ledgers fell from 25 MB to 14, of which huge pages were a part that was not measured alone.

| What went wrong | Now |
|---|---|
| Reading 1,000 members at a start looked like heavy work, and turned on huge pages for good. | They need 10 s of such work. |
| A gateway kept 65 MB after fetching the members' records, since pools keep their buffers through one collection, and an idle process makes one in two minutes. | A lull collects twice and gives the pages back. It holds 15 MB. |

## Among many members

One idle ledger with no relay, whose other members were listed and down. Its nodes had been restarted one at a time. One run each:

| | Among 60 | Among 1,000 |
|---|---|---|
| A node's private memory, MB | 13 to 15 | 28 to 31 |
| With the program's file | 69 to 71 | 85 to 87 |
| Its CPU in a later run, ms a second | 0.5 to 0.7 | 0.5, 0.6, 1.6 and 1.6 |
| Its sockets | 12 to 15 | 12 to 14 |
| A gateway's private memory | 16 | 15 |
| CPU for a warm start, ms | 130 to 160 | 620 to 830 |

The two dear nodes most likely had a collection in the 20 s. In an earlier run all four took 0.5 to 0.7.

**The target of 1.25 times is met only if the program's file is counted.** Of a node's 12 MB of extra live heap, 4 are the store's copy of a young ledger's first block, 2 the genesis, 2 the registry,
2 the directory's records and 2 the network file. Sharing the three copies of each record would save 3 MB, and was not built. Meeting the target takes a node that leaves unused members on its disk.

## The start

Every node of a new ledger asked every node of every other for later blocks, all at once. For 300 members that is 1.44 million handshakes, with 2,400 open in each node.

| Option | Why, or why not |
|---|---|
| Ask only the keepers, and the peers that the data has dealt with | The lost blocks may be the first to deal with a peer, and keepers change when one is down. |
| Share out the members among a ledger's nodes | One faulty sibling would hide a quarter of the members. |
| **Share out each member's nodes** | Chosen. It is a quarter of the handshakes, and each node still hears from every member. |

A node turns to a member's other nodes if its share fails or is silent, and siblings show each other any proof. So one node that hides a block misleads one asker, and no quorum.
A cold start still asks all. Requests go out in eight waves, which bounds their memory, and each source's 3 s now count from its turn. A start among members whose addresses all swallow packets
therefore takes longer than it did, by a second for each wave.

Three smaller costs went too, and were not measured alone: a certificate signed for each dial, a list of all sources made ten times a second, and a look at the age of every trace on the machine.
