# What a lone request and a large payload cost

## The problem

Of the API's interfaces, a lone look-up was furthest from what it should cost: 400 to 600 µs of the gateway's CPU to pass
on 100 bytes. In its profile, futex calls were 28% and the scheduler 33%, against 11% for the handler. A request passes
through about eight goroutines, most of them net/http's, and with a thread idle the runtime wakes it at each hand-off.

With 256 KiB, TLS wrote each 16 KiB record in its own system call and woke the reader as often, each message was copied
once more than it had to be, and a check of JSON read strings a byte at a time (8% of a JSON call).

## Options

| Option | Result |
|---|---|
| `GOMAXPROCS=1` | 227 and 157 µs a look-up, against 480 and 573 with three threads. But a busy gateway needs several cores. |
| **One thread while one is enough** (`internal/ops/threads`) | Below. |
| A cache of settled records | Not built. It would help a benchmark that repeats 16 keys, and hardly an app, which reads each once. |
| `ferry/1` between the Go client and gateways | Not built. It helps no other language, and would be a second front door to secure. |

Gathered records, pooled frames and decoding in place have no rival, so they went in together with the second option.

## Figures

The gateway's CPU in µs a call, three runs of each in turn, before and after (`6a21556`, `0b84cf2`), on six cores that
were shared with other work. Rates varied by a factor of two between runs, and showed no clear change but for the lone
small look-up: 1,130, 1,545 and 1,340 a second before, and 1,697, 1,567 and 1,848 after.

| Interface | Before | After |
|---|---|---|
| lone look-up, 100 bytes | 580, 396, 560 | **260, 276, 246** |
| lone look-up, 256 KiB | 2,080, 2,050, 1,310 | **930, 840, 1,070** |
| 256 callers' look-ups, 256 KiB | 1,130, 1,570, 1,160 | **780, 980, 930** |
| JSON call, 256 KiB | 2,620, 2,310, 2,610 | **2,120, 1,980, 2,290** |
| batch, 256 KiB | 1,700, 1,500, 1,630 | 1,460, 1,690, 1,760 |
| stream, 256 KiB | 1,350, 1,680, 1,510 | 1,330, 1,340, 1,490 |
| outcomes, 256 KiB | 930, 930, 1,300 | 940, 940, 1,160 |
| worker, 256 KiB | 2,180, 2,320, 2,060 | 1,690, 2,250, 1,790 |
| JSON call, 100 bytes | 135, 166, 141 | 143, 165, 145 |
| 256 callers' look-ups, 100 bytes | 105, 113, 124 | 119, 113, 109 |

## What did not move

I expected the large sends to gain as much as the look-ups. They already moved in large pieces, and what is left is
first touches of fresh memory (22% of the gateway's profile, since it holds each call until its block), encryption in
both directions (10%), the batch's hash (10%) and copies. Their rate is set by the source ledger, which took 2.4 times
the gateway's CPU: new pages for its log, and hashing.

A lone look-up still makes six writes between three processes, because net/http sends the headers and the body apart in
both directions. Writes are a fifth of what the gateway now spends on it.

## Each interface afterwards

One gateway, one pair, and simulated ledgers with 100 ms blocks. Every answer is checked, and the runs predate encryption between ledgers. All processes and the app ran on six cores of an AMD EPYC that other work kept busy, so the rates are low and vary more than the CPU does. Each cell is the median of three runs, with the worst in brackets. CPU is the gateway's, in µs a call.

| Interface | 100 bytes: calls/s | CPU | 256 KiB: calls/s | CPU |
|---|---|---|---|---|
| `Call` in JSON, many callers | 9,150 (7,490) | 123 (138) | 241 (228) | 1,790 (2,140) |
| `CallBatch` | 171,000 (127,000) | 2.0 (2.2) | 278 (222) | 1,370 (1,570) |
| `CallStream`, through a `Sender` | 150,000 (103,000) | 2.3 (2.6) | 347 (186) | 1,140 (1,340) |
| `Lookup`, one at a time | 1,370 (1,190) | 334 (370) | 524 (506) | 820 (1,000) |
| `Lookup`, 256 callers | 10,200 (7,650) | 116 (128) | 1,400 (1,120) | 890 (960) |
| `Outcomes`, from history | 576,000 (494,000) | 1.1 (1.3) | 956 (847) | 770 (830) |
| one worker, from send to commit | 94,300 (77,900) | 3.0 (3.1) | 270 (210) | 1,630 (1,690) |
| the reads of `ferry status`, on new connections | 153 (107) | 1,150 (1,500) | 154 (146) | 1,200 (1,200) |

Sending the largest payloads is limited by the source ledger, which takes about twice the gateway's CPU.

```sh
go test ./internal/gateway -run NONE -bench '(Batch|Stream|Outcomes)/100B' -benchtime 1000000x
```

The other small-payload rows use 40,000 calls (5,000 for lone look-ups, 300,000 for workers), the 256 KiB ones 1,000, and `status` 200.

## Each feature through each interface

`harness/interfaces` times calls, deals, long calls, look-ups, proofs, streams, listings and restores through gRPC, JSON and the Go client, with 100 and 200,000 bytes.
`experiments/interfaces/compare.sh` runs it and the connectors' benchmarks in turns with another checkout. The release here is `56d5d291`.

### A restore read everything twice

A restore took 2 to 4 times as long as the release's. It [stops the old validators and reads again](stops.md#check-stop-read-again), and the second reading imported the checkpoint, replayed the blocks and checked every span anew.

| Option | Why, or why not |
|---|---|
| Stop first | A refusal would leave a sound ledger stopped. |
| Compare the listings before and after the stop | A validator may write over its copy of the last block with another result, under the same name. |
| Go on from the first reading's store | Its last block has no attestation yet, and later checkpoints may have replaced the copies that follow. |
| **Keep the first reading if the archive still ends with the same proved block, and has no object of a later one.** | Chosen. That holds whenever the validators are really gone. Otherwise all is read again, as before. |

### The PostgreSQL connector

It carried 543 calls/s each way against the release's 649 and 654, on four shared cores. The server took 31.8 s of CPU against 27.6 and 27.2. `pg_stat_statements` showed three causes, and with all three mended it took 27.9 s for 629 calls/s.

| Cause | Of the time in Ferry's functions | Now |
|---|---|---|
| Each vote, verdict and outcome asked whether every service has checked for a restore. | 4% | A run of them asks once. |
| Two SQL functions were planned again at each use. | 2% | They are PL/pgSQL, which keeps its plans. |
| Each of a call's four transactions had the server read its control file, as in the release. | 5% | A copy checks the cluster when it enlists. |

### Against the release

The packages ran side by side on 8, 8 and 16 cores of one AMD EPYC, three times each in turn. The machine's host withheld 3 to 219 s of CPU from a run, so a difference of a fifth means nothing. Each cell is the ratio of the medians of the rate,
for gRPC, JSON and the Go client. The CPU is that of all processes, over the three. This build had only the first of the two changes to restores.

| | 100 bytes | CPU | 200,000 bytes | CPU |
|---|---|---|---|---|
| A lone call | 0.99, 1.01, 1.00 | 0.99 to 1.11 | 1.01, 1.00, 1.02 | 0.92 to 0.97 |
| Many callers | 1.05, 0.92, 0.91 | 0.96 to 1.14 | 1.11, 1.16, 1.05 | 0.77 to 0.81 |
| Deals | 1.04, 0.93, 1.08 | 0.86 to 1.13 | 1.08, 1.11, 0.98 | 0.71 to 0.82 |
| Long calls | 1.09, 0.92, 1.06 | 0.90 to 1.12 | 0.90, 1.08, 1.10 | 0.84 to 0.98 |
| Look-ups | 1.10, 1.49, 0.78 | 0.92 to 1.04 | 1.12, 1.01, 1.01 | 0.91 to 1.08 |
| Proofs | 1.65, 1.19, 0.53 | 0.89 to 1.18 | 1.06, 0.97, 0.91 | 0.97 to 1.12 |
| Old outcomes | 1.04, 1.06, 0.69 | 1.01 to 1.06 | 1.00, 0.83, 0.87 | 0.97 to 1.15 |
| Listing all | 1.02, 0.93, 0.82 | 0.98 to 1.05 | 1.00, 0.96, 1.06 | 1.00 to 1.03 |
| Listing a rare peer | 1.16, 0.83, 0.96 | 0.92 to 1.06 | 1.03, 1.04, 0.95 | 0.97 to 1.03 |
| A restore | 0.42 | | 0.72 | |

| Calls/s each way | The release | Now |
|---|---|---|
| PostgreSQL | 2,268, 1,731, 1,837 | 2,041, 1,612, 1,941 |
| Webhooks | 5,893, 3,371, 4,576 | 3,290, 3,488, 4,956 |

The doubtful rows ran again on four shared cores, three times each. Old outcomes took 0.96 to 1.07 of the release's CPU, and a rare peer's listing 0.94 to 1.06.
The webhook connector and its network took 19, 8 and 6% more CPU. Its profile has the release's shape, and no one cause showed.

**A restore is still slower.** Once the second try no longer opened the copy again, it ran at 0.65 and 0.85 of the release's rate there, in 0.6 and 1.4 s at the median. The worst runs took 1.9 and 1.7 s.
It writes the stops and asks its witnesses twice, and since checkpoints are [further apart](surveys.md) it can have more blocks to replay.

### Wrong guesses

- That large texts over JSON, and a rare peer's listing, had become slower by about 30%. Neither shows with like histories.
- A first version filled each history as fast as it could, and found proofs a third dearer. A proof reads its whole block, so the fill now has an even rate, and the difference is gone.
- It also gave all ledgers one pace, and many callers seemed a third slower. Each round took three blocks and not two. With paces that drift against each other, most of that is gone.

### The worst gaps that remain

| Gap | Cost | What would close it |
|---|---|---|
| A source lists a rare peer's calls by reading all of the service's outcomes. | 0.1 s for 8 calls among 80,000 | The catalog knows only the peer of a deal's first leg. A topic for each leg takes new rules. |
| A listing reads results that it does not show. | 2 ms of CPU for a call with 200 KB | A block commits to its outcomes as one section, so a gateway must read all of it to check it. |
| A proof builds its block's whole tree. | 8 ms of CPU in a block of 800 calls | A node could send the path. |
