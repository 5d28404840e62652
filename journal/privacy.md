# Encryption between ledgers

## The problem

Every member registers every other member's relays, and any registered relay could fetch any route with `ReadRoute`. So a
port could read a bank's letters of credit. Hiding the bytes is not enough: a receipt has a few bits of entropy, so any bare
hash of one gives it away.

## Who encrypts

| Option | |
|---|---|
| The broker, so that links cover ciphertext | A relay could check every byte. But each validator must encrypt alike and hold the secret in order to execute, and a lost key strands whatever was sealed. Not built. |
| **The node, outside consensus** | Chosen. Links cover plaintext, so a segment can be encrypted again, and segments from before the upgrade need no migration. A relay checks only the seal's proof. |

One HPKE context for each envelope cost 147 to 158 µs to encrypt and open 1,500 bytes. A context that exports one AES key for
65,536 envelopes cost 3.4 to 3.9 µs (`go test ./internal/wire/envelope -bench .`, which keeps both; three runs on a busy 32-core AMD
EPYC). HPKE's own `Seal` counts messages, so it cannot open them out of order or at another node. Each envelope repeats the
context's 32 bytes, which spares a handshake through relays that may lie.

## Salts

The salt is a segment's first message. That left links, deliveries, stored segments and evidence in their old formats, where a
salt in the link's formula would have needed two forms of each.

Outcomes needed a salt each, since a proof's first sibling is the hash of its neighbour. They come from one seed in the block's
record, in place of 16 bytes in each outcome for good.

Two leaks were outside the hashes. The mempool's answer to a pardoned contradiction quoted the services' names to the relay,
and exported evidence held the whole delivery.

## How a key reaches the peers

| Option | Fails when |
|---|---|
| In the network file | A network upgrades: every member would have to exchange keys by hand. |
| As a message in a segment, like a rotation | Both ends lack a key, as at the upgrade. Each announcement waits behind segments that the other cannot read. |
| As a proof that each source node keeps in memory | A node restarts, and a relay shows it the proof of an old, leaked key. |
| **As a proof that is a transaction of its own** | Chosen. State remembers the highest number. It carries the last rotations, whose own segments may be waiting for it. |

A destination refuses its old key as soon as the new one is final. That costs a second read of whatever was in flight, and it
is what repairs a lost announcement: the read brings it again.

## What was wrong at first

- A number that only rises let stolen validator keys announce the highest, which no honest key could then replace. A rotation
  now voids the number of a key that other validators attested. A peer that takes two rotations late can be shown the middle
  set's key once more, until the last key is brought again.
- The announcement was built when a block was published. A node that had copied a snapshot lacked the key's block then, and an
  idle ledger gave it no second chance. It is now built when a relay connects.

## Cost

`ferry bench scenarios/peak.toml`, the 20 to 75 s window, on the build just before this change and on that build with salts and
envelopes alone. The 32-core machine was shared, and other programs' load moved the results more than the change did. So the last
three pairs ran at the same time, under the same load.

| Pair | Others' cores, before and after | CPU a call, µs | Excess p99, ms |
|---|---|---|---|
| one after the other | 5.7, 7.9 | 62.7, 64.2 | 18.2, 20.4 |
| one after the other | 12.5, 13.9 | 76.7, 89.4 | 26.0, 35.0 |
| together | 15.8 | 89.5, 89.3 | 830, 630 |
| together | 19.3 | 88.3, 88.5 | 3,370, 3,231 |
| together | 21.9 | 91.1, 92.9 | 4,341, 5,183 |

Under equal load, CPU differs by 2% or less. These runs do not settle the p99: that needs a quiet machine. Block bytes a call went
from 776 to 778. A relay carries 69 to 100 more bytes for a delivery of one segment, and padding to 32 bytes is what the limit of 100 left room for.

## What the wiretap catches

`harness/wiretap` failed for each of three planted faults: a seed of zeros, unsalted outcomes, and a node that gives its secret to a relay.
