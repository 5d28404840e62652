# An independent check of credit, pulling links and cheap blocks

A model that wrote none of this code read it against the promises, and ran it under faults.

## The allowance

A proposer left out the deliveries with calls of a peer that held over its part of inboxes that were over their allowance. That was meant for liars. But each pair may send one call whatever the offer is, so a sound peer gets there too, and a route is ordered.

| Test, with a sound peer | With that rule | Without |
|---|---|---|
| `TestR28FullInboxesHoldUpNoOtherPairAndNoReceipt`: 200 pairs wait for an absent worker | No call to another service is decided, and no receipt comes. | Both do. |
| `TestR28FullInboxesGetTheAckThatTheyAwait`: results fill the window while the way back is cut | 342 of 1,150 calls are decided. The rest wait for an ack that is behind a left-out delivery, and a pair that awaits an ack does not even expire. | All are decided. |

| Remedy | Why not |
|---|---|
| Spare a peer that owes an ack or a receipt | A liar always owes one, and a sound peer's other pairs and cancels still wait. |
| Let its deliveries trickle | A liar fills its window within the hour, and receipts are throttled. |
| Leave out only calls that break the offer | A sound peer with enough pairs fills its whole window within the offer. |
| **Delete the rule** | Chosen. A liar has its window again, as in `56d5d291`, which is a known issue. The disk's reserve still holds. |

A real bound needs the source to keep its least amounts within the offer, and acks that can pass calls. Both are changes to the rules.

## Other faults, all mended

Each test failed before its fix. These were found by reading, and shown on the code's own models, not on processes.

| Fault | Remedy | Test |
|---|---|---|
| A grant rose only when another came, and an idle route hears none. A minute after an overload, 1,898 of a sound burst's 2,000 calls were refused. | A flow's first call raises it to the last that was stated. | `TestAnOverloadThatIsLongOverRefusesNoBurstR30` |
| A callee that the peer no longer named kept its low grant. | It takes the route's. | `TestACalleeThatIsNoLongerNamedHasItsRoutesGrantR30` |
| A yield was forgotten with its queue, so a faulty senior node could hold up every burst for 2 s. | Yields outlast queues. | `TestASeniorPeersWordHoldsUpOneBurstAndNotEach` |
| At a yield's end nothing gave turns, until a block or a write. | A timer does. | `TestAYieldEndsThoughNoBlockOrWriteFollows` |
| A sibling that never read was owed ever more clock messages. | Each replaces the last. | `TestAPeerThatNeverReadsIsOwedOneClock` |
| A sibling's junk could fill the store of bodies. Forwarded ones were then dropped, and a fetch of a large one is passed over for 2 s. | What the mempool takes has as much room again. | `TestAFaultyPeersJunkDoesNotCrowdOutWhatTheMempoolTook` |

## Storms

The testers' storm records what apps and workers send and get back, and checks it against the ledgers' histories: B1 to B5, deals, long calls, listings and the freshness of reads. It ran three ledgers on real processes, with two faults at a time for 80 s.
Faults were drawn from lying validators, kills, pauses, cuts, narrow and lossy links, lost and old disks, rotations and power cuts.

In a mixed storm, `56d5d291` made the network and ran every second validator, gateway and relay. Such a process was upgraded at one restart in four. A ledger under rules 7 had only new ones. Apps and workers were new.

| Seed | Network | Outcomes | Broken promises |
|---|---|---|---|
| 101 | Mixed, rules 6, one simulated ledger | 4,654 | None |
| 102 | Mixed, beside a peer under rules 7 | 6,287 | None |
| 103 | All new, with small windows | 6,353 | None |
| 104 | As 102, with 30% large calls | 16,658 | None |
| 105 | Mixed, rules 6, off-site blocks in a bucket | 4,305 | None |
| 106 | As 104, after the fixes | 13,371 | None |

Each seed ran once. The checker caught a lost call, a split outcome and a split deal that were planted in a record. The load was light, so the storms say little of admission.

## The testers' scripts

They ran once each, before the fixes, with the [mended set-ups](../experiments/fault-scripts/README.md).

| Scripts | Right | Wrong | Not set up |
|---|---|---|---|
| `fence.list` | 14 | 1 | 0 |
| `losses.list` | 7 | 0 | 0 |
| `load.list` | 3 | 2 | 0 |
| A faulty validator, and a faulty peer | 22 | 0 | 2 |

- `cold-start-waits-for-a-stranger-despite-off-site-blocks` is wrong with a directory. It is right with a bucket, as are four scripts of restores and settlements that were run with one.
- `healed-hub-loads-its-backlog-into-memory` went from 269 to 980 MiB. In `one-slow-call-takes-out-every-shared-copy`, 9 of 64 lanes waited for up to 23 s. Both are known issues.
- `ended-long-calls-stop-a-services-deals` and `lying-source-strands-a-leg-after-another-ended` run `go get`, which failed with no network.

## Read, and not tried

- **Rules 6.** The diff of the broker, the wire and the Cosmos module since `56d5d291` showed no second change to a result or to gas. No Cosmos chain ran with both builds.
- **Side connections.** No storm had a link long enough to open them.
- **Fetches.** What a sibling is owed is bounded. It can still ask again and again at its link's speed, as before, and each request walks what it is owed under the forwarder's lock.
- **A starved gateway** counts its surplus for each peer, but sheds the longest lines, whichever peers they call. The refusal may then name a limit of 0.
- **A grant is an equal part among the peers in touch,** even on an idle hub. With hundreds of peers, a burst with a short timeout can be refused although it would have ended in time.
