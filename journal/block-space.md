# Who may take a block's space

Three parties could take space for nothing. A test showed each.

| Who | How | Measured |
|---|---|---|
| a relay | puts segments that the ledger has in front of a new one | one new call counted as a whole block's steps |
| a dead peer | its pairs stay held, and each held head claimed a step | 191 held pairs left 100 of 200 steps |
| a peer | seals faster than the intake rate, which only the sender checked | by reading: nothing at the destination read the term |

## Padding

Refusing overlap would punish honest relays, whose fetches often straddle the cursor. Counting only the fresh part would
still put the bytes in the block. The proof covers only the last seal, so the mempool encodes the rest again, and keeps
the hashes that it has.

## Held heads

| Option | Why not |
|---|---|
| No claim | New calls that fill every block would starve held pairs for good. |
| A quarter at most | A dead peer still costs a quarter. |
| No claim for unacked pairs only | A callback that sends to the dead peer is held too, and on a healthy route. |
| Ask held pairs before the batches | A vote or a waiver would count a block later. |

Chosen: they claim twice what they used, plus one after a full block. Asking costs no step, so one step lets all be
asked. With every block full, 100 heads that come free at once move within 9 blocks.

## The intake rate

A freeze is wrong here: an honest backlog arrives faster than the rate. A plain token bucket needs a burst as long as the
longest outage, or it delays recovery, and with such a burst it enforces little. So time is charged from the seal's own
attested time. A ten-minute backlog passes in one block, and a source at five times its rate is held to the rate.
