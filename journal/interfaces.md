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
