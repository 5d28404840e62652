# What the simulation and a second reading found

## The problem

The broker's own tests build one case for each rule by hand, and a scenario run takes a minute and cannot be
replayed. Neither is likely to meet two rare states at once, such as a full window during a stall. We wanted
thousands of small runs that can be replayed, and evidence that they would notice a bug.

## Choices

**Real cores, modelled shells.** The broker, the mempool and the relay's decisions have no clock or I/O, so they run
unchanged. Engines, gateways and workers are models. The price is that storage, streams and the real gateway's
bookkeeping are not simulated at all.

**Tiny limits, few calls.** A seed makes 10 to 80 calls, against blocks of as few as 2 steps and windows of as little
as 1 call. In the first 200 seeds backpressure refused 5,203 sends and 5,114 were saved. The one broker bug that the
seeds found needs a route's result window to fill, which at the default limits takes 512 MiB.

**Real signatures, mostly from one validator.** A stand-in verifier would be cheaper, and was not needed: 2,000
seeds and three mutants take 27 s on two cores. The quorum rules are left to the tests that change each field.

**Two judges.** The checker of real runs sees only the end, so it cannot tell that a verdict came before its call was
final if the call was saved later. A monitor therefore judges each block as it becomes final. The checker still earns
its place: "a failed handler drops its outcome" passes the monitor and is caught by the checker alone.

**Bugs planted by overlay.** Flags in the product would be code that exists only to be wrong. `go test -overlay`
swaps one line for one build. Its cost is that a mutant names source text, and must be updated when that changes.

## Found by the seeds

| Seeds | Finding | Outcome |
|---|---|---|
| 537, 1056, 1433 | **Broker, R5.** When a route's unacked results passed their limit, that hold replaced the hold of a call that was not ready, and the stall limit started again. On a busy route a stall could last until the call's deadline. | Fixed; `TestR5AFullRouteDoesNotRestartAStallLimit` fails without the fix. |
| 621 | **Relay, R15.** Evidence of a fork was offered once. It was evicted from the mempool, and the restored ledger stayed unfrozen while its head equalled the cursor. | Relays now repeat it. For a while the simulation excused this case instead, which hid two more bugs: see [the changed tests](audit.md#tests-that-changed-after-they-failed). |
| 1685 | The simulation's own error: it expected a freeze of a peer that was already frozen and was thawed in the same block. | Model fixed. |
| 6723, 11178, 11227, 11798 | The model's worker voted on its whole inbox again at each new round, and void votes filled the ledger's blocks for five minutes (2-step blocks in the two seeds that we traced). | The model now waits for its votes to be answered before it sends more. A real worker that does not wait meets the same square law if many calls in a row expire or are cancelled. |

Seed numbers belong to the commit at which they failed; later changes to the draws renumber them.

After these, 100,000 seeds passed in 531 s on 4 cores: 8.4 million blocks, 2.4 million saved calls, 101,628 reorgs,
131,199 ledger crashes and 33,491 freezes, none of an honest ledger by an honest one. The default 2,000 seeds cover
92.9% of the statements of the broker, the mempool and the relay's decisions. Most of the rest refuses bad input.

## Found by reading

The seeds judge safety and eventual progress, so they are blind to unfairness and cost. Reading against R1 to R15
found these:

- **A stall halved the ledger (R5).** Waiting messages claim up to half of a block from new calls, and calls stuck
  behind a held head counted, though they cannot use a step. Fixed, and the monitor now checks the room of every block.
- **Empty segments were free (R9).** The mempool weighed a delivery by its messages. An empty segment is one byte and
  costs a hash and a record, so a lying peer could have put millions in one block. Each now counts as a step.
- **Held pairs shared one queue for all routes (R9).** A quarter of a block's steps retries them. A peer that held more
  pairs than that delayed the retries of other routes' held pairs. They now take turns by route.

One wrong guess: R14 says that a delivery ends at a rotation, so we meant to freeze a peer whose old validators attest
a segment past one. But after rotations from set A to B and back to A, any relay can splice such a delivery from honest
segments, and would have frozen an honest ledger. The broker is right to take it. Validator sets in the simulation
repeat often, and its dishonest relay splices.

## Teeth

The first 24 planted bugs were caught on the first try. The slowest failed at about seed 176 (a fork that is not noticed)
and 122 (a delivery addressed to another ledger), so 2,000 seeds leave a wide margin.

| Bug | A seed that caught it | Symptom |
|---|---|---|
| The source times out by itself | 3 | Index 7 is refused on the destination and expired on the source. |
| The cursor check is skipped | 3 | A replay reaches the broker's index check, which freezes an honest peer. |
| An unfinalized block is attested | 3 | A call is decided that no finalized block has saved. |

The fuzz targets found nothing in runs of 8 to 40 s each. Writing the one for results showed that a huge retry time
overflowed when decoded, giving one value two encodings; the decoder now bounds it.
