# The broker's cost, and what is left for a block's end

## The problem

On `consortium-small.toml`, executing blocks was 49% of the validators' profile, and parsing and hashing at admission 6% more: 23 µs
for each call on each validator. `Apply` had 20%, queued work 14, sealing and the events' trees 6, and the store's digest 6. Once blocks
ran in parts, all that `End` did beyond queued work stood between the slot and the votes: 11 to 13 ms for 15,000 steps.

The goals were 3 ms for that, and half the CPU. **The first was met and the second was not.**

## The roofline

A call needs about 52 blocks of SHA-256 outside the store, which is 2.1 µs at this machine's 40 ns a block. The formats on routes and in
proofs fix nearly all of them. It has about 14 first touches of a record and 6 final writes, for which the store takes about 6 µs, and
the harness's app takes 1.5. So about 10 µs of the 23 are not the broker's to remove. The rest is flat: no function of the broker had 2%
of the profile, and most samples fell on the first load of a line.

## How it was measured

`BenchmarkColdBlock` replays one ledger's blocks on a real store, in three parts, and empties the caches before each. It has the harness's app,
14 peers and 3,400 pairs. The machine was a 32-core AMD EPYC VM at a load of 25 to 240. A median of one replay moved by a fifth, and so did
the best of ten on a fixed core. So each block's best of twelve replays is taken, and three builds run at once, changing cores every 0.7 s.
Even so, some comparisons are off by a tenth. Only figures from the same run can be compared.

| Before, and after all | `End`, µs | Running, ns a step | Parsing, ns a step |
|---|---|---|---|
| 2,490 steps | 2,211 to 388; 2,160 to 411; 2,937 to 619 | 3,935 to 2,800; 3,684 to 2,980; 5,681 to 4,576 | 746 to 681; 728 to 690; 922 to 872 |
| 15,000 steps, half on one pair | 13,513 to 1,640 | 4,577 to 3,903 | 825 to 779 |

Those builds had the grouped loads too. In the scenario, alternated twice, the broker's blocks cost 0.91 and 0.92 of all that was neither
they nor the store's writing. After the first three changes below they cost 0.80 and 0.82, and with the slots 0.87 and 0.80.

## Each change by itself

| Change | Gain |
|---|---|
| Encode a message into its segment as it is made, hash in each `Work`, and write events where they stay | `End` 10.8 to 1.8 ms and 13.0 to 1.7. The total moved by -6% to +17%, with the noise. |
| Parse a message once and find its pair once, in a table of our own; queues of pointers; loading a transaction before parsing it | With the next, 5 and 10% of running |
| A reader by offset, a key's date in one pass, and no map for a handler's few writes | Not told apart from noise |
| A run's timing with no wall clock | 1.00 and 1.13 s of the profile became 1.02 and 0.82: not told apart either |
| Slots in a pair's record, under rules 3 | 0, 2, 3, 9, 10 and 17% of running. The store's digest, commit and checkpoints went from 0.28 to 0.22 and 0.27 of the rest. |
| Padding a leaf or node ourselves | A 50-byte leaf with its node 285 to 225 ns, and one of 330 bytes 530 to 460; 7% of parsing |

**A segment's salt** is its first leaf, and depends on how many segments other routes cut. New rules could have moved it, but rules 2 need
the gain too. So the tree leaves its first leaf open, and `End` hashes only the nodes above the first leaf and the last.

**A draft is a guess.** A route that turns out to be over its intake rate, or whose terms rose in the block, decodes its messages again and takes
the old path. It is not hashed ahead once it is over.

**Hashing in `Work`** and not at each message keeps the threads that a very large block uses, and costs nothing: SHA-256 is slower than memory.

**The slots.** A call's own record was two of its six writes, and its ack read and wrote its pair a fourth time. Most pairs have one or two calls open. So a
source's pair carries up to two calls' records, and a destination's notes what two segments' acks will give back. Busy pairs overflow to the old
records, which must be read anyway. The price is two forms of each, in the accounting that freezes a peer if it is wrong.

## How we know that nothing changed

A wrapper hashed every block's writes, events, statements and segments, before and after. They were equal in 61,000 simulated blocks. For the slots the
writes under rules 3 were left out, and the rest was equal in 197,000. That showed that the simulation had run only rules 2. It now runs each mix.

Two traps would have changed the writes of rules 2, and no golden digest would have shown the first. A share is written with its pair only if it
was *read*, so finding it early needs a flag. And loading a route early could cut an ack, so a pair is found by its peer's name.

## What failed

- **Grouped loads** for each round of queued work, in `experiments/grouped-loads`: 0 and 2% of running, and 5% of `End`. We had expected more,
  since the profile showed misses at each step's pair, message and payload.
- **Padding in a function with no state,** for keys, salts and content digests: 140 ns became 110 to 127, against 95 to 125 with a digest that is kept. Not taken.
- We hoped for a third of the broker from the maps and the double parsing. They gave a tenth at most, because the miss moves to whatever loads the line next.

## Not built

- Saving pairs in `Work`. It is most of the 1.6 ms that is left, but a pair in two parts would be written twice.
- The digest of events in parts. Each section's length comes first, and gateways of earlier releases check it. By its bytes it is about 0.7 ms for 15,000 steps.
- SHA-256 on several inputs at once, which is the only large gain left in hashing. It needs assembly of our own.
- Timing only some runs of a quick service, for under 1%.
