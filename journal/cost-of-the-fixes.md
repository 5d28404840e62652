# What the fixes since the fifth release cost

Each scenario ran whole, three times on each build and in turns, on an AMD EPYC of 32 cores that ran nothing else. The command is `ferry bench scenarios/NAME.toml`.
The release is `3cac4e4d`. No trial broke a promise. The figures are in the order of the trials, and for the whole trial unless a row says otherwise.

| Scenario and build | Measure | The release | With the fixes |
|---|---|---|---|
| `trade-small`, at `08498a2b` | p99.9 latency | 3,096, 3,071 and 3,071 ms | 3,074, 3,083 and 3,076 ms |
| | The same in the worst window | 3,321, 3,265 and 3,098 ms | 3,115, 3,194 and 3,374 ms |
| | CPU a call | 1,967, 1,807 and 1,866 µs | 1,879, 1,820 and 1,843 µs |
| | Written for a call | 76.1, 75.6 and 75.5 KB | 75.7, 75.4 and 75.5 KB |
| | Peak memory, less the shared program | 15,051, 15,028 and 14,748 MiB | 15,095, 14,950 and 14,618 MiB |
| `trade-small`, at `ea87249a` | p99.9 latency | 3,222, 3,097 and 3,077 ms | 3,406, 3,125 and 3,245 ms |
| | CPU a call | 2,060, 1,821 and 1,802 µs | **2,083, 2,066 and 2,074 µs** |
| `quiet`, at `1d620378` | CPU a call | 139, 142 and 141 ms | 135, 137 and 136 ms |
| | The gateways' part of that | 9.7, 10.0 and 9.4 ms | 10.4, 10.6 and 10.2 ms |
| | Peak memory, less the shared program | 4,088, 4,017 and 4,050 MiB | 4,050, 4,051 and 3,986 MiB |
| `patch-day`, at `5fa8ffc2` | p99 latency while validators restart | 2,685, 2,564 and 2,661 ms | 2,692, 2,614 and 2,708 ms |
| | The slowest node votes again after | 3.5, 3.4 and 3.4 s | 3.6, 3.6 and 3.6 s |
| | CPU a call | 4,892, 4,471 and 4,772 µs | 4,867, 4,863 and 5,105 µs |
| | The gateways' part of that | 391, 371 and 393 µs | 411, 414 and 434 µs |
| | Peak memory, less the shared program | 16,186, 16,133 and 16,277 MiB | 16,389, 16,350 and 16,296 MiB |
| `relay-loss-comet`, at `f055472d` | Catches up after 30 relays die | 8.6, 5.5 and 6.0 s | 5.9, 5.5 and 6.0 s |
| | The same after 30 pause | 5.9, 5.8 and 6.0 s | 8.4, 5.9 and 6.0 s |
| | Mean excess | 225, 174 and 166 ms | 175, 166 and 207 ms |
| | CPU a call | 297, 258 and 249 µs | 279, 273 and 269 µs |
| `hot-stall-comet`, at `963ce733` | Catches up | 4.9 s each time | 4.9 s each time |
| | Mean excess | 54, 56 and 67 ms | 57, 71 and 55 ms |
| | CPU a call | 272, 257 and 235 µs | 276, 273 and 261 µs |
| `hot-stall-comet` with workers, at `73bbd741` | Catches up | 8.0, 7.6 and 6.0 s | **10.7, 8.2 and 11.3 s** |
| | Median excess | 853, 528 and 209 ms | 1,147, 644 and 859 ms |
| | Calls refused | 186, 46,794 and none | None |
| | CPU a call | 446, 379 and 377 µs | 424, 395 and 388 µs |
| `relay-loss-comet` with workers, at `69f14c4f` | Catches up after 30 relays die | 12.1, 11.1 and 9.2 s | 11.9, 11.8 and 10.9 s |
| | The same after 30 pause | 9.4, 10.0 and 9.3 s | 11.2, 9.8 and 11.1 s |
| | Calls refused | 100,437 while short of CPU, and twice none | None |
| | CPU a call | 440, 343 and 330 µs | 364, 366 and 363 µs |

By `ea87249a`, the median CPU of `trade-small` is 14% higher. That was not traced to a fix.
The gateways take about 7% more CPU. Each now syncs a file for every block that does work, as a witness.
In `patch-day` a restarted node also votes about 0.2 s later, and memory is 1% higher. Neither was traced to one fix.
With contracts, no trial of `relay-loss-comet` or `hot-stall-comet` refused a call, and the median CPU of each is 6% higher. Some of their trials waited for the host's CPUs, above all the first of `relay-loss-comet` on each build.
With workers, set by `worker = true` under `app`, the machine is near its limit. The fixed build then refuses less, and its calls wait longer.

These scenarios leave out the connectors and off-site blocks, where single runs on a busy machine did show a cost. The PostgreSQL connector fell from about 3,200 payments a second to 2,000,
and a call's uploads rose from 1,750 bytes to 2,900. What each fix costs in availability is in [its entry](bugs/README.md).
