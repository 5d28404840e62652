# When a gateway submits

## The problem

At the peak a gateway takes about 830 calls a second and may spend about 15 µs on each. A signed batch costs a signature, a round trip and a verification, so calls must share batches. But a call that waits and misses its block is a whole block late, and only 1% may be.

## Options

Each was run twice on [twelve ledgers](../experiments/gateway-batching) with 1 s blocks, 833 calls/s a gateway and 199,186 calls, with one thread for each process. The load sent in 2 ms ticks unless it held calls. The machine, a 32-core AMD EPYC, was doing other work on 2 to 14 cores. CPU is the kernel's figure over the whole run, at commit e916f73.

| Rule | Gateway, µs a call | Ledger, µs a call | Missed their first block |
|---|---|---|---|
| Submit at once | 243, 228 | 250, 239 | 369, 346 |
| Linger 5 ms | 209, 202 | 160, 155 | 995, 1,113 |
| Linger 50 ms | 100, 103 | 66, 67 | 5,722, 5,553 |
| The gateway holds against the planned cut | 89, 93 | 55, 56 | 362, 380 |
| **The app holds too** | **20, 21** | **54, 55** | **215, 255** |
| The same, with two threads | 28, 27 | 65, 63 | 290, 301 |

A fixed linger trades CPU for misses and is poor at both: 5 ms uses half of the allowed misses and saves little. Holding for three quarters of the time left before the cut costs no misses, because nothing is held near the cut. The plan comes as durations in the reply to a submission, and is counted from when that request was sent, so no clocks are compared.

## What I got wrong

I expected signatures and protobuf to be the cost, and had generated codecs in mind. With the gateway's own hold in place, the first `peak.toml` run gave 87 µs a call. Decoding was 9% of the profile. Futex calls were 27%, and reads and polls 18%: the process woke for each of several hundred small messages a second. I saw no way to avoid those inside the gateway, so it now passes the plan on, and the Go client and the load hold calls by the same rule (package `pace`). `clients.hold = false` in a scenario measures an app that ignores the plan and sends every 2 ms.

The first hold counted from the first waiting call, so a batch that its app had held was held again, to within 66 ms of the cut where it had arrived 250 ms ahead. It now counts from the last batch, and a call that comes alone goes at once.

With that, and one thread for gateways that share cores, the first 45 s of `peak.toml` at commit 0e6763e gave 11.1 µs a call at the full rate, and 726 of 1,248,022 calls missed their first block. The profile is flat: system calls 20%, signing 17%, decoding 10%. Generated codecs could save about 1 µs, and were not added.

## Apps that do not hold

Such apps still cost the gateways 37 µs a call at the peak, against 8, which put the total over its target. There was a way inside the gateway after all. Not reading would not do, since Go's poller wakes for each packet whether or not anyone reads. But the kernel reports nothing below a socket's low-water mark, so the gateway raises the mark for as long as the app could have held the calls, and then lowers it.

On the same twelve ledgers, on six busy cores, in turn with the code before it:

| | Gateway, µs a call | Missed their first block |
|---|---|---|
| Reading at once | 44, 46, 43 | 395, 372, 568 |
| **Dozing up to 50 ms** | **21, 19, 21** | **351, 316, 354** |
| The app holds, one run | 11 | 303 |

In earlier trials, 20 ms gave 29 and 27 µs and 50 ms gave 19 and 19, against 41 and 39. The price of a longer doze is that any other request on the connection waits too. So a request turns dozing off for a minute, and a response of 1 KiB for 20 ms, in case it needs the client's credit.

The first version saved next to nothing: 29 µs against 32. It set the mark with an ordinary system call, which woke the runtime's monitor thread, and that was a fifth of the profile.

## How much to hold

The queue is sized from the ledger's capacity: the blocks that await finality, and six more. A session is first in, first out, so a longer queue would only put every service behind the one that floods. A service may hold no more than is still free. Offered 100,000 calls/s for 30 s in front of a ledger that can settle 10,000, the gateway refused the excess, 9,607 outcomes a second came through, and its memory peaked at 449 MiB, against 391 MiB in a run of 12 s.

## Look-ups

Look-ups were the dearest interface for their size, since each was a second request, to the ledger. Concurrent ones now share a request. With 256 callers, in two alternated runs on a busy machine, that took the gateway from 338 and 312 µs a look-up to 234 and 263, and the rate from 9,100 and 6,600 a second to 10,600 and 13,300. What is left is about the cost of any unary request. Collecting garbage five times less often did not help a lone look-up (1,115 µs, then 1,225); [one thread did](interfaces.md).
