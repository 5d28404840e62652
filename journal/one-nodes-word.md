# What a reader takes from one node

Testers, all models, found seven answers that one validator of four could decide. This is every field that a gateway, relay or command gets from a single node, and why it is safe or how far.

| Field | How it stands |
|---|---|
| A new block's height, time, events and statements | Proved by its attestation. |
| A block's size | Over 64 MiB, it is taken only as far as enough seats have sent it. |
| The height below which a first read does not count | Enough seats report it, or one proves it. A quorum that lacks the block outweighs the proof, or an abandoned history's attestation could stop all reads. |
| `Info.age_ms`, which sets a gateway's clock | Enough seats agree within a second, or else all are asked. |
| A contract's refusal of a query | Agreed, word for word. |
| Whether a block skipped a handler | Read from the admins' log, which is state. |
| The stuck call, and the order to skip it | `doctor` words it from the order, and prints the command only if enough seats name the call. |
| The time that a node takes over `Submit` | Bounded by the other nodes' times. |
| That a `Query` did not return | It holds one input back for a minute, and that node is then passed over for five. |
| Planned cuts, `steps_per_s` and `busy_us` | Bounded by the other nodes' figures. With `steps`, which is not, they can hasten refusals in a true surge. |
| Sequences, admissions, heads and cursors | Hints. Blocks show a node that drops what it took, and the client leaves it. |
| The greatest height that any node claims | It can only turn a cursor's final refusal into one that may be retried. |
| `Info.pending` and `quorum_trip_us` | A node can withhold only its own denial, and lengthen only the way to itself. |
| The sentences of other refusals and of notices | Shown, and decide nothing. Their codes are agreed or proved, and `verify` lists a freeze's reason as not proven. |
| Counts of deliveries, builds, timing, relays, troubles and validators' figures | Shown to admins. No command acts on them, but a liar can mislead a person. |

Clamping a negative age was not enough, since an age of zero puts the clock back by as long as the ledger has been idle. Requiring equal ages would have stopped every read while the nodes' clocks differ.
