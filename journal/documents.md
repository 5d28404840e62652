# Documents

Members put bills, scans and personal data into payloads, where they are limited to 256 KiB and stay for good. [Documents](../docs/apps/documents.md) keep the bytes beside the ledger.

## No old process may drop one

Protobuf readers skip unknown fields, so a gateway of the sixth release would save a call without its attachments, and say that all was well. No field of a call could be made to fail there without
changing what the field means. A second service with its own `Call` would have doubled the API, and left `Vote` and `Complete` open.

So the ledger does the refusing. A new signer's sessions begin with four fixed bytes. A service's first upload enrols it, before the upload is answered, and the ledger then refuses that service's work
from any other session. Nobody can have an ID to attach before that. The price is that the service's plain calls fail at an old gateway too. The other old processes fail safely by themselves:
a peer has not named the feature, a worker has not asked, a relay takes no errand, and a node cannot run rules 7.

Our own Go client had the same fault for a while: its call stream copied a call field by field. A test now sends through it.

## The path

Gateways have the store's credentials, and nodes do not, so that a validator can neither read nor destroy a document. But gateways and relays listen to no other member. Each therefore stands at a node,
which joins a fetch to a supplier and keeps nothing. That needs no new port or key, and works wherever calls do. Dialing the peer's gateway would have been one hop in place of four, and a new opening in every firewall.

The ID is no capability, because proofs show it. Each message has a secret, from which come the name that is asked for and the key. The sender must produce the manifest even if the receiver has the document
already, or it could learn what the receiver holds, and pass off a document that it has only heard of.

An outcome does not wait for a result's documents. The call is executed by then, and no timeout could roll it back, so a silent peer would hold the pair for ever.

## Erasure

The salt is erased with the content. An ID then confirms no guess, even at a short text. The ledger keeps the log of erasures, and the store a tombstone for each, because either may be put back without the other.
The connectors hold only IDs: bytes in PostgreSQL would outlive an erasure in its log and backups.

## Memory

Each hop holds about 5 MiB of a transfer, but made garbage so fast that the collector gave a relay 128 MiB of room, and it grew by 187 MiB. Smaller ranges hardly helped: 12 parts in place of 32 left 158 MiB.
Cutting [the room](quiet-memory.md) to 16 MiB while documents pass still left over 100. A heap profile showed why: a node allocated 2.7 GiB to pass on 1.

- **1.7 GiB were frames, though those were pooled.** A piece is a little over 1 MiB, so it was read into 1 MiB and then moved to 2. And a `sync.Pool` keeps a buffer of each size for each thread,
  which no other thread can take, so the harm grew with the cores. `internal/transport/spare` has one list for each large size, and its sizes leave room for framing. Buffers of up to 512 KiB are pooled as they were.
- **1 GiB was protobuf's copy of each piece.** That copy now goes into a spare buffer, which the hop gives back once it has sent the piece on.

The node now allocates 24 MiB in its whole life. These are the MiB that `BenchmarkLargest` added with directories, one figure a trial, with `GOMAXPROCS=32` on four cores of a busy machine:

| | The worse node | The relay | The worst gateway |
|---|---|---|---|
| Before | 132, 74 | 70, 52 | 88, 45 |
| Shared lists alone | 51 | 43 | 50 |
| Pieces in pooled buffers alone | 109 | 24 | 97 |
| **Both** | 29, 33, 32 | 23, 24, 24 | 40, 48, 52 |

A piece could point into its frame and save a copy, but then a frame would have two owners. That was not built. An upload's messages are still garbage at its gateway, so gateways keep the room of 16 MiB.
Nodes and relays no longer need it.

The crossing's speed did not change beyond the noise: 131 to 156 MB/s before, and 111 to 179 after. In the scenario `documents`, one trial before took 3.0 ms of CPU a call when calm and 5.4 beside documents.
Three after took 2.7 to 3.0, and 4.8 to 5.2. That earlier trial had the quietest machine and the best tail, with payments' p99 going from 678 to 814 ms. A quiet machine has yet to compare the two tails.
