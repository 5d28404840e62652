# One digest for a payload

The aim was one digest and one reference for each payload, toward 0.7 of the release's CPU and memory for a call. **It is not built.** This is the profile that weighed against it.

A third of `trade-small` ran for 30 s at 1,000 calls/s, on four cores of a busy machine, once. A call cost 1,558 µs in nodes, 190 in gateways and 59 in relays.

| Of the nodes | % | What one digest would need |
|---|---|---|
| The leaves of segments, outcomes and verdicts | 4.4 | New proofs, agreed with each peer. A destination must still hash once. |
| A transaction's name | 2.6 | This is the one hash that would stay. |
| The digest of a block's writes | 2.4 | A state statement by rules, also when writes are replayed without the broker. |
| A batch's signature | 1.5 | No new format: it is a prefix of what the name hashes. The hash's state would have to pass from the forwarder through the mempool. |
| A call's content digest | 1.2 | New keys' records, which clients compute too. |
| The digest of a block's events | 1.1 | A new statement. |
| All SHA-256 | 14.7 | |
| The log's search, with its comparing and checksums | 2.6 | References from the broker to the store. |
| All copying | 5.3 | No caller has over an eighth of it. |
| Allocating, and collecting | 7.6 and 7.2 | |

So one digest and one reference would save at most about a tenth of a call, for four new formats. With no copying at all it would be a seventh. The rest of the way to 0.7 is in the fixed cost of blocks and links:
system calls are 11% of nodes, and TLS handshakes were 6.7%.

Nodes allocated 6.1 GB, which is about nine times the payloads that they received. Of that, 14% is transactions as they arrive, 14% segments, 6% events and 5% stored values.
Transactions and segments are 28% of the live heap. Gateways and relays spend 8% on copying, and protobuf's copy of each payload is 18 and 37% of what they allocate. That is under 2% of a call.

Two copies were taken out: a block no longer grows its own buffer for handlers' payloads, which was 2.5% of the nodes' allocation, and an object for the archive is sealed in place. Neither gain is large enough to time.
