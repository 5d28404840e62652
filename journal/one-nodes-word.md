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
| Planned cuts, `steps`, `steps_per_s` and `busy_us` | Bounded by the other nodes' figures. Within those bounds they can hasten refusals in a true surge. |
| Sequences, admissions, heads and cursors | Hints. Blocks show a node that drops what it took, and the client leaves it. |
| The greatest height that any node claims | It can only turn a cursor's final refusal into one that may be retried. |
| `Info.pending` and `quorum_trip_us` | A node can withhold only its own denial, and lengthen only the way to itself. |
| The sentences of other refusals and of notices | Shown, and decide nothing. Their codes are agreed or proved, and `verify` lists a freeze's reason as not proven. |
| `Routes`, `Held`, `Pairs`, `Pending`, `Lookup`, `Inbox`, `Registry`, `AdminLog`, `Evidence` and `Find` | Agreed, but for the parts below. |
| The tally: counts, times, streaks, its bounds, unanswered pairs and long calls | Each figure is the greatest that enough seats reach. A rollback's reason and text are those that most give, and choose only the wording. |
| A route's pending cursor, for `doctor` | Enough seats reach it. Its carrier is the one that most name, and is only shown. |
| `block_overdue`, a stuck handler, and a trouble with a peer | One node's word makes a finding under that node's name. Only enough seats' word marks the ledger as stopped, or excuses a route. |
| A node's or gateway's other troubles | They are about itself, are shown under its name, and explain nothing else. |
| Signing validators and idle nodes | `doctor` takes the middle seat's view. A rotation drops the node that is at odds with the most, so a liar costs only its seat. |
| Double signers | Any node's word is shown, since only one may have seen both votes. Unless enough seats bear it out, the finding names the accuser and asks for a check first. |
| Trust roots, for `doctor` | Most of the nodes give them, and too many to be faulty. |
| `Exchange`: records, roots, `drained`, `accepts`, `refusal`, `archive` and `block` | Enough seats agree, or a record's own signature proves it. |
| `OpenPairs` | Lists from a quorum of seats, and an agreed read of each pair. |
| A node's keys, consensus address and build | Keys are proved. The others are about itself. A false one can make a command refuse, and never act. An upgrade goes on with `--without`. |
| The relays that are connected | Not agreed, since a relay connects to one node. A liar can hide that a relay is down, and not that a route is neglected. |
| Counts of deliveries, a block's bytes, and its timing | Only shown. A liar can misdate steps of a trace, and cannot change their states. |

For the tally, taking the node that had counted for longest let a liar always win. Taking one node's whole answer by its rank would let a liar in the middle choose everything else in it, so each figure is weighed alone.
The cost is that the counts of the last hour are lost once all but one of four validators have restarted.

Clamping a negative age was not enough, since an age of zero puts the clock back by as long as the ledger has been idle. Requiring equal ages would have stopped every read while the nodes' clocks differ.
