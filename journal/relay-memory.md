# Why a relay's resident size is what it is

## The problem

At the peak the largest relay had 70 to 73 MiB against a target of 64, and runs of a stripped binary had 58. Stripping
removes only what is never loaded, so that made no sense.

## The cause

Stripping had nothing to do with it. What matters is how the file came into the page cache. The system's linker writes
in large pieces, which ext4 on Linux 7.3 keeps as 2 MiB pages, and touching one byte maps the whole page. The
initialisers of 460 packages touch nearly all of them. An idle relay, in MiB:

| The binary | Mapped from files | Of that, in 2 MiB pages | Its own |
|---|---|---|---|
| as `go build` leaves it | 46.1 | 38 | 6.6 |
| the same with `-ldflags='-s -w'` | 46.0 | 38 | 6.6 |
| a copy made with `cp` | 32.5 | 0 | 6.5 |
| read back from the disk | 32.5 | 0 | 6.7 |
| `CGO_ENABLED=0`, so linked by Go itself | 30.7 | 0 | 6.5 |
| `-tags grpcnotrace` | 33.5 | 26 | 6.5 |

Those pages are shared: a machine holds them once, however many relays it runs. The rest is the relay's own. For the
carrier of the hot route it was 26 MiB, and over half of its live heap was three copies of the segments in flight.

## What was done

Frames are now pooled by size, and a connection's reader lets a large message be handled before it reads the next, so a
burst waits in the kernel and passes through one buffer. That took the hot relay's allocation from 181 to 98 MB in 25 s.

The largest relay in MiB, with the peak's 60 ledgers and its hot pair, but a tenth of its other load and 30 relays, for
30 s on six shared cores:

| | Runs |
|---|---|
| Before | 72, 86, 70 |
| After | 66, 73, 67 |
| After, a copy of the binary, as [deployment](../docs/operate/deployment.md) installs it | 56 |
| After, with `-tags grpcnotrace` | 53 |

In the second pair of runs other work took the cores, and only 25% and 74% of calls were on their floor. Another run
of the new code, starved to 16% on floor, gave 80. A relay that falls behind holds more.

**So a binary that runs where the linker wrote it still misses the target, by 2 to 3 MiB.** Of the hot relay's own
20 MiB, about 5 are the runtime's tables, 2 are stacks, and 6 are live heap: 2.3 left by initialisers, 1 in TLS buffers.
The rest is room for garbage and the segments in flight.

## What was not done

| Design | Why not |
|---|---|
| Dropping `x/net/trace` | It has the most to give. Its initialiser reaches a template, so the linker must keep every exported method in the program: 13 MB. It comes with gRPC, which CometBFT's `abci/types` imports, and only the tag above leaves it out. A module cannot set a tag. |
| Dropping libp2p, QUIC and WebRTC | CometBFT's `consensus` imports them through `privval`, so a signer of our own would not help. It takes a fork. |
| Collecting garbage twice as often | About 2 MiB by arithmetic, paid for with pauses on the hot route. |
| Two goroutines fewer for each link | Under 1 MiB by arithmetic. |
| Asking the kernel for small pages, or copying the binary before a run | It would lower the figure and free nothing. |

## What I guessed wrong

I blamed the initialisers' protobuf registries. They keep about 1 MiB.
