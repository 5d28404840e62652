# Relays' unread streams could keep old pushes for good

The model that made [the table of bounds](../../docs/review/bounds.md) found it by reading, as the part of a known gap that was left. It was not shown on real processes.

**Cause.** A stream's outbox holds up to 32 MiB of pushed deliveries. Streams that watch together share them, so the sum was thought small. But a relay can fill one, end its watch and stop reading. A member's 64 streams could each keep different ones, or 2 GiB.

**Fix.** An outbox with over 2 MiB loses its bodies if any has waited for 10 s, as it does when it is full. All outboxes together then hold what the ledger has pushed in 20 s, and 2 MiB for each stream.
To charge outboxes to the relays' account would have counted shared bytes many times, and closed the connections of sound relays on slow links.

**Cost.** A relay that is over 2 MiB and 10 s behind reads those segments again from the node.

**Test.** `TestOnlyARelayThatKeepsUpKeepsManyBodiesQueued`, which fails without the fix.
