# Route blocks: fewer wake-ups, headers and questions for each

## The problem

On 60 ledgers that all call each other, a ledger's block has 54 deliveries, and everything together cost 3,300 µs for each. No row
of the profile was over 14%. So I counted messages with a throwaway patch, and compared each row with the sum of two that none of this
touches: running blocks, and CometBFT. The machine's load was 140 to 500 on 32 cores, and each figure is one run of 45 s.

| For one block of a ledger, on all its nodes and relays | Before | Questions and runs | Dozing streams |
|---|---|---|---|
| Deliveries that wake a node | 54 | 55 | the 3 that want an answer, and those after the last release |
| Standbys' questions, and the cursors that nodes send | 9.6; 33 | 0.7; 13 | 0.5; 13 |
| Answers to deliveries | 5.9 | 3.0 | 2.9 |
| Prompts to sweep | 5.5 | 0.2 | 0.2 |
| Headers checked alone; batches | 27; 40 | 21; 25 | 24; 25 |
| Writes to sockets by nodes; by relays | 227; 80 | 190; 68 | 190; 78 |
| **The whole profile, as a multiple of those two rows** | **7.63** | **6.64** | **6.31** |

**The aim was missed.** It was half the CPU of `7ef977a`. With all of that day's work, on a nearly quiet machine, a call cost 1,983 µs
against 3,105 and 3,040, which is 0.65, and mean excess was 43 ms against 213 and 247. Two pairs of the whole `wide-comet-small` on the busy
machine gave 0.65 and 0.72. On 30 hosts `wide-comet` went from 1,588 µs, overloaded, to 1,021 in its calm window, against an aim of 600.

## The roofline

A header of three signatures takes 61 µs in a warm batch, and 76 to 105 in these runs. Four validators check it. One write and one
read with nobody woken are about 30 µs, opening and hashing 10 on each node, and the runs between nodes 20. That is **about 330 µs**,
three quarters of it signatures. A message that wakes a process costs 130 to 300 µs with the caches that it finds cold.

## What each change gains

| Change | By itself |
|---|---|
| The answer to a leaning standby vouches for its siblings, and the end of a watch has no echo. An owner renews its trust every 20 s, not 8. | 33 messages to relays fewer, of 72. Relays' rows fell from 0.89 to 0.65. |
| One of four nodes prompts after 4.5 s, not 1.5. It gets a quarter of the surveys, so it was prompting for nothing. | 5.3 of those messages. |
| A relay's request brings in only the parked route that it is about. Releases before the last two are 3 s apart. | 15 batches fewer, of 40. Admission fell from 0.49 to 0.39. |
| Sightings are written every 30 s, not 5. | 0.08, or 1%. |
| **Streams doze in the kernel until the release.** | 0.33, or 5%, with its padding and its switching (0.6%). With 132 peers the nodes' scheduler fell from 0.75 to 0.39. |
| A route's parked deliveries are joined under the newest header. | Nothing where intervals are equal. With blocks of 1, 2 and 3 s, 14% fewer bytes of proof, and so of headers. In `consortium-small`, 8% fewer checks. |
| Half the sweeps above 40 ledgers. | 3 surveys of 8. The relays' row for them fell from 0.32 to 0.21 with 140 ledgers. |
| No kernel probes on idle links, but for a relay's to its own sources. | By arithmetic, 40,000 packets a second in `wide-comet`, where the deliveries make 48,000. Not measured apart. |
| Proofs only for the segments that a relay takes from this node, and no notice built for a route that has not moved. | About 0.02 each. |

Where routes are few and thick there is little to gain. `fast-blocks-small` went from 4.34 to 4.20, and in three pairs of
`consortium-small` no difference showed above the noise.

## Starved machines

A profile of `wide-comet` on 30 hosts had next to **no batched header**, and handshakes were 35% of its relays. Both were feedback.

- A node held nothing within five times the last block's running time of the cut, nor within its lag of a release. Starvation
  stretches both, so holding ended just when it was needed. The first rule is gone, and a lag now moves only the last release, by 100 ms
  at most. With 300 ms, two thirds of the headers were batched on five cores here, with calls 15 s late, but only half on the hosts.
- An audit or a comparison dials every node of a ledger, and every link gave a reason. A relay now has a budget for them.
- In that run a noisy round trip also made 35 probes a block, against 3. A link now rests eight times as long as its echo queued.

Without the lag, the earlier release reached standbys later, and a busy machine made 1.2% duplicates against 0.1%. They had been
allowing 40 ms where 300 were free. With 140 and 180 ms, and later 115 and 230, the same scenario made none while calm.

## Options

Messages for one block, by calculation. A tile is so many sources by so many destinations that share their relays.

| Option | 60 ledgers | 200 | Verdict |
|---|---|---|---|
| Today's units: one source by a quarter of the destinations | 67 | 182 | Kept, with the fleet's slack. |
| Hold at relays, in as many tiles as half the fleet, with every cursor watched | 62 | 150 | Not built. A relay that dies holding has already vouched for the block, so standbys cannot lean, and their notices eat the gain. |
| The same, with nodes that report a silent carrier | 46 | 112 | Not built. It is a second way to find a failure, for a third of the messages. |
| Four to eight relays own everything | 25 | 45 | Not built. It is the prototype that made 9% of calls late. |
| **Hold in the destination's kernel** | 67 | 182 | Built. The messages remain, but most wake nobody, and only the node's death loses one. |

| Other options | Verdict |
|---|---|
| Only *f* + 1 validators check a header, and vouch for it | Not built. It would halve the largest row, but every destination validator is to check every attestation. |
| A faster batch | Not built. The library's is within a quarter of its additions. More needs our own AVX-512 code under consensus. |
| Drop segments that carry only an ack | There are none to drop: 92% of the routes had a segment in each block, as their calls explain. |
| Relays connect only to the ledgers that they carry | Not built. With 200 ledgers a relay's units reach nine tenths of them, and a sweep needs all. |
| One TLS record for an urgent message and its padding | Unsound: nothing would wake the node for its last packet. Two records share a write. |
| A third release, 50 ms before the cut | Not built. By calculation it saves 2.5% with 250 ms blocks, and takes half the margin of a fifth of the deliveries. |

## Wrong guesses

- That deliveries were most of the messages. Standbys, prompts, probes and surveys made as many.
- That halving the sweeps would save their messages. Nodes then prompted, and each prompt drew a probe, until their silence was doubled too.
- That bytes in the kernel are as safe as parked ones. A dead relay's came with the end of its connection, which cancelled the stream
  first, and its standbys had been vouched to. Duplicates after a kill were 0.1 to 0.8% against none. With the connection drained,
  they were none in one run, and 1% in one that was starved from its start.
- That marking the end of a watch as tacit was harmless. It made links pad their requests to nodes that never doze.

## What is left

`wide-comet` is still on the edge of its hosts. It is slowest at the start, when no route has had the two deliveries that let it be held,
and a takeover repeats that for a tenth of the routes. Its CPU also began to climb some 10 s before the relays died, and I did not find why.

Headers are 18% of the profile. About a sixth of the deliveries to a ledger with 1 s blocks come after the last release, and cost three times
as much. A gateway's eight batches a block are about 6%, by estimate, and polls for members' records 2%. Page faults of young heaps are 10%.
