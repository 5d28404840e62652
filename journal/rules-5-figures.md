# Rules 5 against the last release, on patch day

In `patch-day`, 120 CometBFT ledgers carry 1,500 calls/s over uneven pairs, and within six seconds each restarts the validator that its
gateway reads from. This entry compares the release `31ec329` ("old") with an early state of rules 5 ("new"), before blocks and relays were on demand. That commit was lost.

**Restarts cost far less.** The slowest validator votes again after 4.4 s instead of 16.6 s, and p99 latency during the restarts falls
from 6.2 s to 2.9 s. **The calm before them costs more**: 48% more CPU a call by the medians, and 24% in the one undisturbed pair of runs.

## Method

Each commit was built with `go build -o ferry ./cmd/ferry`. They ran in turn, old first, three times each and with no warm-up, on one
32-core AMD EPYC virtual machine with 128 GiB that ran nothing else. Each pair of runs shares a new seed, 58311 to 58313.

```sh
ulimit -n "$(ulimit -Hn)"    # 20,000 there
./ferry bench scenarios/patch-day.toml --seed 58311 --json
```

The windows are `quiet` (5 to 20 s, at 5 calls/s), `calm` (28 to 42 s, at the full rate, reached at 22 s) and `patching` (44 to 80 s).

- **Three runs were disturbed**, and old 3 slightly: the machine's CPUs had to wait for its host's. Only pair 2 is clean on both sides.
- Each commit ran its own load generator and checker.
- All the changes between the commits are measured together, so nothing here says what one gains alone.
- `quiet` holds about 60 calls, so its p99 is its slowest call.
- `big-results` was planned too, and was not run for lack of time.

## Every run

All six exited with status 0, with no violation and no expired or unresolved call. The columns are in the order of running.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 | Old median | New median |
|---|---|---|---|---|---|---|---|---|
| Was disturbed | yes | yes | no | no | slightly | yes | | |
| CPU seconds spent waiting for the host | 74 | 46 | 8 | 7 | 24 | 73 | 24 | 46 |
| Calls offered | 118,599 | 118,599 | 118,647 | 118,647 | 118,122 | 118,122 | | |
| Refused, all in `patching` | 5 | 0 | 0 | 0 | 23 | 0 | 5 | 0 |
| Resent | 837 | 0 | 951 | 0 | 4,516 | 0 | 951 | 0 |
| `rejoin_s` | 13.50 | 4.42 | 16.57 | 4.16 | 18.35 | 4.68 | 16.57 | 4.42 |
| `catch_up_s` | 6.58 | 2.86 | 8.17 | 2.97 | 8.81 | 3.13 | 8.17 | 2.97 |
| Slots lost in `patching` | 6 | 0 | 17 | 0 | 345 | 0 | 17 | 0 |
| **Latency, ms** | | | | | | | | |
| `quiet` p50 | 1,479 | 1,540 | 1,538 | 1,544 | 1,602 | 1,490 | 1,538 | 1,540 |
| `quiet` p99 | 2,006 | 2,007 | 2,709 | 2,723 | 2,606 | 2,466 | 2,606 | 2,466 |
| `calm` p50 | 1,535 | 1,544 | 1,520 | 1,524 | 1,514 | 1,535 | 1,520 | 1,535 |
| `calm` p99 | 2,750 | 2,801 | 2,490 | 2,561 | 2,307 | 2,585 | 2,490 | 2,585 |
| `patching` p50 | 1,694 | 1,569 | 1,754 | 1,534 | 1,923 | 1,609 | 1,754 | 1,569 |
| `patching` p99 | 5,984 | 2,878 | 6,203 | 2,688 | 7,890 | 2,965 | 6,203 | 2,878 |
| **CPU a call, µs** | | | | | | | | |
| Whole run | 9,325 | 9,433 | 8,948 | 7,320 | 9,546 | 10,126 | 9,325 | 9,433 |
| of which ledgers | 8,422 | 8,330 | 8,097 | 6,463 | 8,652 | 8,944 | 8,422 | 8,330 |
| of which relays | 464 | 536 | 436 | 426 | 453 | 579 | 453 | 536 |
| of which gateways | 439 | 567 | 416 | 431 | 440 | 602 | 439 | 567 |
| `calm` | 5,459 | 7,378 | 4,731 | 5,851 | 5,001 | 8,608 | 5,001 | 7,378 |
| `patching` | 10,848 | 9,169 | 11,113 | 7,092 | 12,455 | 10,167 | 11,113 | 9,169 |
| **Cores** | | | | | | | | |
| Whole run | 10.70 | 10.85 | 10.28 | 8.42 | 10.98 | 11.61 | 10.70 | 10.85 |
| `quiet` | 5.04 | 5.87 | 4.54 | 4.30 | 4.16 | 4.54 | 4.54 | 4.54 |
| `calm` | 8.25 | 11.15 | 7.09 | 8.77 | 7.45 | 12.82 | 7.45 | 11.15 |
| `patching` | 16.21 | 13.70 | 16.63 | 10.61 | 18.55 | 15.15 | 16.63 | 13.70 |
| **Resident memory of all processes, MiB** | | | | | | | | |
| Whole run | 64,789 | 64,247 | 64,885 | 64,106 | 64,867 | 63,856 | 64,867 | 64,106 |
| `quiet` | 59,195 | 63,706 | 60,392 | 63,794 | 60,001 | 63,509 | 60,001 | 63,706 |
| `calm` | 59,313 | 61,184 | 59,779 | 61,368 | 59,564 | 61,388 | 59,564 | 61,368 |
| `patching` | 64,789 | 60,492 | 64,885 | 60,813 | 64,867 | 60,807 | 64,867 | 60,807 |
| **Bytes written a call** | 48,824 | 50,755 | 49,277 | 50,764 | 49,118 | 50,963 | 49,118 | 50,764 |

## What got worse

- **CPU in `calm`.** Every new run is above every old one. The cause is unknown, since nothing was profiled. It may be a passing cost:
  in pair 2 the progress lines at 90, 95 and 100 s show 8.0 to 8.6 cores for the old build and 8.3 to 8.7 for the new. The two disturbed
  new runs, though, still took 10.1 to 12.3 cores then. A longer run with no fault, and a profile of 28 to 42 s, would settle it.
- **Memory before the restarts** is 6% higher in `quiet` and 3% higher in `calm`. The peak of the whole run is 1% lower.
- **Bytes written** are 3% higher.
- **Latency in `calm`** is a little higher in each pair, by 51 to 279 ms at p99, though the ranges overlap.
- **Gateways and relays** take 29% and 18% more CPU a call by the medians. In pair 2 they take 4% more and 2% less, so this may be the disturbance.

CPU a call over the whole run shows no gain that can be claimed. It is 18% lower in pair 2, but the new median is inside the old range.
