# What a thaw forgives

## The problem

Attestations never expire, so after a thaw any relay could offer the old evidence and freeze the peer again. That broke
promise 4. A ledger that ran on a false history for n blocks leaves about n² distinct deliveries that prove it, and its
peer has seen one. Yet a ledger that is restored a second time must be frozen a second time.

So the destination has to tell whether a seal that it has never seen was made before or after the thaw.

## Options

| Evidence counts again if | Fails when |
|---|---|
| its hash is new | The relay cuts the same history into another delivery. |
| its height is above the evidence's | The false history ran on, which it does until someone notices. A second restore is also *below* that height. |
| the peer has new validators | Nothing; but every thaw would need a rotation, even one after a mistake in the terms. `peer trust` remains for stolen keys. |
| it acks a segment cut after the thaw | The peer is restored again, or was never mended. It cannot take that segment, so it is never frozen. |
| its attested time is after the thaw | The peer's clock is wrong. |
| **either of the last two** | Chosen. |

The second restore shows that some clock is needed: its blocks differ from the first restore's only in their time.

Clocks that differ are allowed for in both directions. If the peer's was ahead, the evidence shows by how much, and the
pardon reaches that much further. If it is behind, or the lead was absurd, the ack decides as soon as the peer has heard
from us. What is left needs a false history whose clock jumped forward after the evidence by more than the repair took,
and costs one more thaw. In the other direction a contradiction is refused without a freeze. It never takes effect.

## What the first design missed

- **The mempool does not read messages.** It relied on nonsense ending in a freeze. Pardoned nonsense that continues the
  cursor would take the true segment's place before every block, fail there, and stop the route for as long as one relay
  cared to. So the mempool now rehearses a pardoned delivery on a scratch copy of the state. Peers that were never thawed
  pay nothing, not even a read.
- **A CometBFT node replays its whole history,** and its writes are hashed. A freeze or an old thaw that wrote one more
  record would stop every node that starts empty. So the freeze is as it was, the thaw with a pardon is a new change, and
  the lead comes from the admin's command, which can look up the time of the freezing block.
