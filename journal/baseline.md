# The baseline, and where its time went

The *baseline* is commit `884f57c`; a clone has no tag for it. It is the main line as it stood when `peak.toml` first ran to its end. That run, on a
32-core AMD EPYC that was also compiling, had no violation and nothing unresolved among 4,301,132 calls. In its window:

| Outcomes/s | On floor | p99 excess | Duplicates | Steps | Proof bytes | CPU a call | Largest relay, ledger |
|---|---|---|---|---|---|---|---|
| 49,961 | 99.09% | 75 ms | 0.15% | 3.00 | 33 | 225 µs: ledgers 102, relays 34, gateways 89 | 253 MiB, 747 MiB |

[Performance](../docs/review/performance.md) has the present figures.

## Finding the cost

The protocol's share was already at target: steps, proof bytes and duplicates have not moved since. CPU was over twice its
budget. Go's profiler showed nothing large, with the broker a quarter of a ledger and signatures a tenth.

`perf record -a` showed what it hides. Two thirds of the samples in Ferry's processes were in the kernel, and the two top
symbols were switching to and waking a thread. With 420 processes, each is asleep between messages, so a message costs
its wake-ups whatever it holds. The work was then to send fewer messages and wake fewer threads for each:

| Change | Entry |
|---|---|
| Apps hold calls against the planned cuts, as gateways already did | [gateway batching](gateway-batching.md) |
| Links to ledgers drop HTTP/2 and its hand-offs between goroutines | [transport](transport.md) |
| One relay serves many routes of a source, and standbys follow fewer cursors | [ranking](ranking.md) |
| A header's signatures are checked as a batch | [signatures](signatures.md) |
| The broker reuses a block's working memory | below |

## What I guessed wrong

- I chose HTTP/2 for every link from a benchmark of a busy stream, at about 20 µs a message. At the peak no stream is
  busy, and a gateway paid about 160 µs a message.
- I expected the store to be the first bottleneck, and designed the broker round point reads so that it could be a
  write-back cache. That was worth it, at 11 µs a call against 32 (see [store](store.md)), but it was never the largest cost.
- Reusing the broker's slices and maps halved its allocation, from 4.7–5.1 KB a call to 2.2–2.4 KB. In
  `go test ./internal/broker -bench Call`, two runs each, time went from 9.4–12.6 µs to 9.2–10.9 µs, which is within the noise.

## What limits one pair

At 100,000 calls/s on one pair, the source's single block thread is busy for about 0.8 s of each second: a quarter in
looking up new keys, and much of the rest in cache misses of the block's hash tables. Blocks then finish after their
finality, and over half of the calls miss one. Looking keys up in parallel, before the block runs, is the next thing to try.
