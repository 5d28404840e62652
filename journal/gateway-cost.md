# What a call costs a gateway

An independent study of `31ec329` found that 5,000 streams which heard nothing took 2.4 cores, and that the Go client's `Call` cost ten times what the bench's calls did.
The aim was to mend both, and to halve a gateway's CPU and memory in `trade-small`. **The halving was missed.**
All figures are single runs on a machine with a load average of 120 to 200, which makes each wake-up dear.

## Streams and waiting calls

These are benchmarks in `internal/gateway`, in µs of the gateway's CPU for each call.

| | Before | After |
|---|---|---|
| `CallStream`, which only saves: 100 bytes, and 5 KB | 4.7, 54 | 4.3, 55 |
| `CallAndWait`, the Go client's `Call` | 395, 535 | 12, 85 |
| `BesideQuietStreams`, at 2,000 calls a second | 840 | 78 |

**Quiet streams.** A block is now indexed by service once. That leaves a response for each stream in each block, so a stream that has had no outcome for 10 s reports only every 5 s.
The two changes were not measured apart. Each stream's goroutine still wakes for each block.

**Waiting calls.** Each made a request of its own and two reads of the ledger, though the outcome's event holds the whole record. Only the last option was built.

| Option | Judgement |
|---|---|
| The client follows `Outcomes` | Each of a thousand processes that share a token would get all the others' results. |
| A stream for waits alone | It would survive a failover cheaply. But it must search the blocks between the save and the wait, and needs its own retries in each client. |
| **The call stream sends the record** | The wait begins before the call is submitted, so nothing can slip past it. A duplicate, or a call whose stream broke, takes the old way at the old price. |

## A third of trade-small

`experiments/gateways/calm.toml` has 26 gateways and 1,000 calls a second. The three builds ran side by side, and the figures are sums from `/proc` over 20 s.

| | CPU, µs a call | Writes a second | Private memory after 25 s, MiB |
|---|---|---|---|
| With the changes above, and the client's probes | 302 | 1,242 | 589 |
| A doze of 125 ms that gathers window updates | 283 | 813 | 597 |
| Also a feed of 4 s, and the nodes' rule for garbage | 294 | 832 | 481 |

Before the probes, another run gave 325 µs by the bench's own count, against 301 after, so their cost is within the noise. The old feed had not yet filled on most ledgers, so the gain in memory should be larger in a longer run.

The guess was that payloads would be the cost. But the profile is flat: nothing that Ferry does has over 9%. By estimate, from the gateways that serve no app:

| Part | µs a call |
|---|---|
| 21 KB read and written, at 3.3 µs a KB | 70 |
| Following and checking one block a second, 26 times | 52 |
| All other wake-ups | 180 |

So the floor of this design is about 120. A trace of one member's gateway shows the rest, for each block: about 30 reads of calls, 10 probes, and 5 batches with 4 checks that the ledger has them.
Most of its writes were HTTP/2's window updates, yet removing a third of all writes gained only 6%.

A later profile of `calm.toml` was as flat: system calls 17%, decoding 10%, the scheduler 10% and signing 5%. Gateways are by now a tenth of the CPU of `trade-small`, and reading inboxes is 1% of a node's,
so the halving would gain 5% in all.

These were not built:

- One tick that ends every doze and tells every app that the gateway is alive. With fewer batches, the estimate is 30% less in all.
- Fewer batches, by holding for seven eighths of the time to the cut. A late timer would then cost a block.
- An inbox's payloads from one node, and only digests from the others. That is about 3%.
- Ferry's own [frames](transport.md) for the Go client. Tokens, error details and the bounds on uploads would each need a second form.

## Lines

Package `gateway` had about 6,700 lines without its tests, and has 3,100. The rest moved to `offer` (2,250), `front` (640), `feed` (510) and `content` (220).
