# What a ledger costs while nothing happens

## The problem

Four validators and a gateway that made no block cost 16 ms of CPU a second, with their share of the relays. Most members of a real network are idle most of the time.
The chores themselves are tiny. Waking a cold process for one costs 100 µs or more, in the scheduler, the runtime's monitor and the kernel.

The roofline is zero only if nobody needs to know that an idle ledger has lost a node. Operators do, and its gateways must tell their apps. So the aim became one wake-up in 2 s.

## What changed

| Chore | Before | Now |
|---|---|---|
| Pings between validators | Each link on its own timer | On a beat that the ledger's processes share. A link still ends after 4 s of silence. |
| Reports between validators | Every 2 s, as JSON | Once a minute while idle. They keep the old pace for 20 s after a clock is set, since peers go by each other's clocks. |
| The driver, its watchdog, and the look at the network file | Three timers | On the beat |
| Asking the own ledger for members' records | Every process, every 2 s | A node holds the request until there is news. A node leaves it with itself, and others with over a third of the nodes. |
| A gateway's check that its ledger is there | Four signed answers, two reads and four pings | A plain read from each node, and the signed ones every 30 s |
| A gateway's check of its lag | Every second | Only while blocks come |

Relays' sweeps were the largest part, and have an entry of their own.

One idle ledger among 60 members, with no relay, one run each at load averages of 100 to 400, and under a profiler:

| | ms a second | A node's switches of context a second |
|---|---|---|
| With the beat, and still polling for records | 11.1, of which a quarter was collecting a start's garbage | 16 to 24 |
| With held requests | 4.4 | 8 to 10 |
| With nodes on one thread too, and no profiler | 2.8 | 3 to 7 |

| Left out | Why |
|---|---|
| Clients' rare pings on the beat | It was built. A dead link then lasted up to 2 s longer, and the ledger cost the same 2.8 ms. |
| No pings while idle, leaving cuts to TCP | A paused validator would go unseen until the next call. |
| Each validator pings only its neighbour in a ring | It saves little at four validators, and needs a message to spread the suspicion. It would pay for large sets. |
| Turning off the collection that the runtime forces every two minutes | That is about 0.8 ms a second for a ledger. It takes a memory limit in place of a percentage, which thrashes if a burst outruns its adjustment. |

## Sightings

They were 8% of a lightly loaded validator. The book was replaced each second, a keeper replaced a list for each telling, and each block with work made a node read every peer's route.

| Writing 300 bytes every 10 ms | CPU, µs |
|---|---|
| Replacing a file, with two syncs | 1,080 |
| Adding to it, with one | 550 |
| Overwriting in place, with one | 380 |
| Adding, with none | 65 |

Both files now grow by additions, and an old file is simply one with none. Overwriting would have needed two slots of a fixed size.
A list is still synced before its keeper answers, since an idle ledger does not tell again for an hour. The book is synced every 10 s: siblings, keepers and the ledger's own state all back it up.

A telling waits half a second, so that a lone call's two blocks share one, and is still made within 2 s. Its link now stays open for three minutes. It had been closing after 10 s, so a quiet ledger paid a handshake for most tellings.
Leaving out tellings that an ack has made needless does not work with blocks of a second, since the ack comes after the 2 s.

In a network like `quiet`, sightings are now about 3.5% of a validator.

## Against the last release

`31ec329` and a build with all of this ran in turn on a 32-core AMD EPYC that ran nothing else, with seeds 72401 to 72403. That build also made blocks on demand, had the validator's journal, and had relays that do not sweep.
`quiet` was cut to 36 s, and `patch-day` to 22 s with no fault. Two of the release's runs of `patch-day` were ended by the time limit. No finished run refused a call or had a violation.

| | Release | New |
|---|---|---|
| Seconds that the CPUs waited for their host | 39, 27, 16 | 84, 165, 30 |
| `quiet`: cores from 14 s on | 1.59, 1.77, 1.51 | 0.53, 0.51, 0.56 |
| Median latency, ms | 1,588, 1,502, 1,608 | 40, 41, 42 |
| Private memory of the machine, GiB | 6.9, 7.0, 7.0 | 3.1, 3.2, 3.1 |
| `patch-day`: seconds to start | 52, 48, 46 | 18, 22, 19 |
| Cores from 8 s on | –, –, 8.21 | 7.35, 7.71, 5.93 |
| p99, ms | –, –, 2,009 | 2,717, 2,806, 2,048 |
| Private memory of the machine, GiB | 25.3, 25.6, 25.7 | 12.9, 13.8, 13.1 |

In the one whole pair, the [dearer calm of rules 5](rules-5-figures.md) is gone. Sightings were the only suspect that profiles bore out, but that pair does not show what they gain alone.

**`quiet` took a third of the release's CPU, and the target is a quarter.** I first blamed the price of a block on cold caches. Counting heights showed 5.3 blocks a call, where three are needed.
Most of its calls are their route's first, and each end gave the other's first encryption key a block of its own. That key now goes with the next block.
On the busy machine, with one seed and one run each, that took 618 blocks to 442, and 0.94 cores to 0.77. It has not been timed on a quiet machine.
A first call between two ledgers still had a fourth block then, for a segment with no call in it.
