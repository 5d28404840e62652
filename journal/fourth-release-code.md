# What went with the fourth release, and what stayed

This release runs rules 5 and 6, beside the fifth release only. Each piece that named the fourth was read, to see whether stored data, a lift or a program of the fifth still needs it.

| Piece | Now | Why |
|---|---|---|
| Seats for nodes that prove no key, and the two ways to piece their answers together | Deleted | Every node of the fifth release proves its keys, under any rules. Any listed node could claim such a seat. |
| The relay's surveys in place of summonses, and the nodes' prompts | Deleted | Both ends of the fifth release use summonses. Relays still set `attends`, or its nodes would prompt them. |
| An answer that does not name a block, taken as confirming a proof | Deleted | The fifth release always names it. |
| The phase from the network file | Deleted | It timed only the block that lifts a ledger. |
| `member list --exact` | Deleted | The fifth release takes the lasting fingerprint. |
| Doctor's outdated gateway | Deleted | Gateways still send their header, since the fifth release's doctor looks for it. |
| Packed riders | Kept | The block that lifts a ledger has them. The fifth release also votes for them under rules 5, so all builds must read them. |
| The files in `consensus/` | Kept | A node that refuses a lift must find an old lock there, and leave it for the earlier release. |
| The readers of old spans, pins and records, `old_lag.go` and the greetings | Kept | Stored data needs them, or a peer that is still under rules 4. |
| `admin log` | Kept | It is today's command, and only names the rules that began the log. |
| The Cosmos module's `Value` and `Unkept` | Kept | No adapter asks for them, but they are the chain's public queries, and the tests' second opinion. |

The operator's steps from the fourth release moved into the changelog, since a member that lifts its ledger still needs them.

## Storms beside the fifth release

Two earlier storms beside old gateways had failed once each, and their records were not kept. A model ran both kinds again.

| Storm | Runs | Result |
|---|---|---|
| Workers with three copies that share their pairs, beside old gateways | 10, of about 7,500 calls each | Nothing wrong. The 2,118 mismatches in a worker's journal did not return, so they are not explained. |
| Every process takes either build at each start, and rules rise under faults | 7, of about 15,000 outcomes each | Three passed. Three failed on the checker's own assumptions, and were right once it was told of two fixes. The last met two bugs of the fifth release. |

The checker did not know that a source's listing now names a deal's legs, which gave it 21 wrong listings in one run and 32 in another. Nor did it know that a `Sender` fails a deal behind a call that failed
on a later leg's pair, which gave 12 findings. Those are the signs of the second earlier failure, so that was probably the same. The mended checker passes over a source's listings by peer.

In that last run, a gateway of the fifth release gave a time that was 6 s old just after a halt, which fits a bug that this release fixes. And a `rollback` counter left out a deal that had ended under rules 5, while it had one from rules 6.
