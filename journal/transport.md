# What carries messages to and from a ledger

## The problem

The first run of the peak cost 225 µs of CPU a call against a budget of 100, and 99 of it was in the ledgers. In their
profile the broker and the store were a quarter and signatures a fifth. Most of the rest was net/http, system calls and
the scheduler, for about 45 deliveries a second in each ledger. The admission lock, which I had worried about, was 3%.

A link from a relay carries about a message a second, so nothing is ever batched and both ends are asleep when one comes.
Go's HTTP/2 passes each through several goroutines, and each hand-off may wake a thread. It also answers every 4 KiB
read with a window update, which wakes the sender again. And Connect lends a pooled buffer to each waiting receive, so
idle streams ended up holding the largest buffers in the process.

## Options

1. **HTTP/2,** as it was.
2. **Connect's WebSocket** for `Carry`. A library option, but the other calls then need a second connection.
3. **Frames straight on TLS** (`internal/transport/mux`), behind Connect's transport interface, so that no handler or
   generated client changes.

All runs were on a 32-core EPYC machine that was shared with other work, so only runs next to each other compare.
`experiments/transport/twenty-ledgers.toml`, three rounds in turn, in µs a call:

| | Ledgers | Relays |
|---|---|---|
| HTTP/2 | 110, 106, 115 | 45, 49, 48 |
| WebSocket | 112, 116, 121 | 54, 50, 51 |
| frames | 86, 88, 93 | 39, 48, 44 |

`peak.toml` cut to 30 s, in the window from 12 to 26 s, with 4 to 11 cores used by other programs:

| | All, µs a call | Ledgers | Relays | Largest ledger, MiB | Largest relay | On floor |
|---|---|---|---|---|---|---|
| HTTP/2 | 118, 132, 121 | 76, 85, 78 | 28, 32, 30 | 485, 458, 486 | 93, 83, 84 | 99.6%, 99.1%, 99.7% |
| frames | 102, 122, 102 | 64, 76, 63 | 27, 33, 28 | 313, 342, 332 | 69, 70, 69 | 99.3%, 99.4%, 99.3% |
| frames, raw system calls | 78, 85 | 51, 55 | 19, 21 | 335, 346 | 69, 66 | 99.6%, 99.5% |

The fall from 225 to the first row is other work: in gateways, in standbys, and in [signatures](signatures.md).

The last row reads and writes sockets with `RawSyscall`. An ordinary system call wakes the runtime's monitor thread in
an idle process, and a socket that never blocks has no need of it. That helps any of the three options, and I did not
measure it with HTTP/2 at this size.

## The choice

Frames. They take a sixth off a ledger's CPU and a third off its memory, and they did nothing that I could measure for
the share of calls on their floor. The cost is a format of our own, of about 800 lines. So it is used only between
Ferry's own processes, apps keep standard HTTP, and a ledger still answers HTTP/2 on the same port.

## Where the time goes

With frames, before raw system calls: timestamps on 6,367 segments at the peak, in µs.

| From | To | p50 | p99 |
|---|---|---|---|
| finality is due | `Publish` | 624 | 2,953 |
| `Publish` | the push is sent | 522 | 1,941 |
| sent | the relay has it | 306 | 5,870 |
| the relay has it | verified | 347 | 2,725 |
| verified | the destination has it | 697 | 6,847 |
| the destination has it | admitted | 196 | 1,531 |
| **finality is due** | **admitted** | **3,253** | **13,630** |

Only the two rows of verifying are computation. The others are a timer, and writes that each wake another process.

## What failed

- **One thread for each ledger** saved 5 µs a call (55.7 against 60.3), but the last row's p99 rose to 24 ms. Executing
  a block then holds up everything else. Ledgers keep two.
- **WebSocket** looked 15% cheaper in one run of `smoke.toml`, and lost in every larger one. I did not find out why; the
  second connection, with its handshake and pings, is my suspect.
- **One message for a block** in `Follow` stopped a gateway for good once a block's events passed 32 MiB. Blocks now come
  in pieces.
- **Checking roles in the handlers** was too late. Connect decodes a request first, and 32 MiB of empty list items is
  16 million objects. Roles are now checked before decoding, and items are counted.
