# The final check of 0.7.0

A model that wrote none of the code listed the promises of the brief and the manual. It recorded what clients sent and heard while processes and stores failed, and held the record to each promise.
The scripts are in [the testers' patch](../experiments/fault-scripts): `storms/checker` and `databases`. IDs below are those of the testers' list, which the checker's findings begin with.

## The storm

It has three ledgers of four CometBFT validators, each with two gateways and two workers' processes, and three relays. Each process has a network namespace. MinIO has the archives, with Object Lock, and the documents, with versions.
The load is calls, long calls, deals, invocations, timers, cancels, withdrawals and every read, by the bare API and the Go client. After the faults the histories are read from the first block, and each earlier answer is held to them at its height.

This check added:

- **Documents** on calls, legs and results, of 1 byte to 2.5 MB, with erasures that race with the calls. Workers download an offer's documents before they vote. At the end six services of each ledger are asked for every document.
- **Modules.** Three services of a ledger run the checker's contract as WebAssembly, which is changed under load. Some of its calls run out of fuel, memory or stack.
- **Slow calls** of 1 to 4 s at shared workers with one, two or eight hands. With prints added, one run of 60 s showed about 90 kept pairs, 50 yields and 4 summonses after a lost gateway.
- **A peer on `56d5d291`**, with one relay of that release, which can be upgraded one process at a time.
- **Faults:** MinIO is killed, a gateway fails with a worker's copies, one site of four is cut off, and a lost site comes back after its restore with its disks, memory and gateways.

## What was checked

| Promises | How |
|---|---|
| The brief's five: no saved call is lost, order, one outcome, no replay, explicit backpressure (B1 to B6) | Both ends' histories, the handlers' logs and every answer must agree. A stall of a pair that no fault touches is only noted. |
| Counters, verdicts' causes, failed handlers, keys, `after`, block time, finality (C1 to C5, C7 to C11, C18, C22) | Each answer is compared at its height. Each verdict needs its cause. |
| Old, empty or damaged disks, restores, reseats, off-site blocks, a site that returns (C24, C25, C27, C31, G1 to G3, G5, G10, G11, H1, H12) | The same comparison across each recovery. Every recovery must succeed, also after it is killed. |
| One lying validator, rotations and proofs (S2, S5, S16, S17) | It forges answers and votes twice. Sampled proofs are verified by the command. |
| The API and the Go client (A1 to A5, A8, A9, A13, A15, A17, A18) | Fates of attempts, cursors at any gateway, freshness, a `Sender`'s order. |
| Workers (W1 to W4, W9), kept pairs and early verdicts | Each verdict needs a vote by a copy that knew its pair's last call. A stock in memory is never oversold. |
| Long calls, invocations and timers (L1 to L5, L8 to L10), and deals (D1, D3 to D7) | Each handler must run exactly as often as the verdicts imply. |
| Documents: durable when saved, whole when offered, read only by the two services, erased for good and never while in use | Content follows from the name, so every download is checked. A document that was stored or came with a call that ran must be there at the end. |
| Modules: services change together at a height, no memory outlives a run, a runaway fails alone (the protocol's M1 to M3) | Each log line names its module. All other checks apply to them too. |
| The connectors (P1 to P6, P9, P12), and a live upgrade (U1) with a Cosmos chain | Banks' journals, balances and the ledger's listing must agree. |

## What was not checked

- Size, distance and every limit of time (B7 to B10, C19 to C21, C35 to C37, A11, A12, A16, W5 to W8). The storms had four shared cores, on a machine at a load of 40 to 260.
- False deliveries and freezes (S1, S7, S8), privacy (S13 to S15), and liars that act together. A replay comes only from relays that are paused or run twice.
- Real power cuts and torn writes, full disks, wrong clocks, and settlements (G12 to G14).
- Tokens, approvals, logins, keys in a signer, changes of membership, the front and proxies (A6, K).
- Faults of a Cosmos chain (X), and of a webhook (P11, P13, P14). Both were only upgraded under load.
- Of documents: quotas, periods of keeping, proofs of a file, resumed plain HTTP, a store that is put back, and that no byte is left after an erasure.
- Of modules: a block's fuel, other languages, and a node that cannot compile (M4).
- The commands, `doctor`, the console and metrics (O), except that nothing may be open after the drain.

## Can it fail?

`storm check DIR NAME` plants one of 38 false answers in a record. In that of seed 7203 it caught 36. The other two had been put where they were no lie: on a leg's acceptance, and on a document that had been asked to be erased.
They now choose their place, and a refused erasure no longer excuses a missing document. In the record of seed 7241 it caught all 38.

A fault was also planted in Ferry: its broker did not wait for a call's documents. Seed 7207 then failed with 75 findings.

## What it found

Neither bug lost a call.

- **A reseat that was killed could not be run again** (seed 7201). It had stopped the old validators, and given one node the order's block. The next try looked for the gates of the validators which that block seats, found too few,
  and asked for `--old-validators-gone`. The ledger stayed down. Such data now counts as a generation that has made no block.
- **A deal's outcome had two forms** (seed 7206). A resend that waited got the legs' documents, and the stream and the listing did not. Seed 7202 had shown the difference, and it was at first taken for intended and left out of the comparison.
  All three now show them, and the comparison is exact again.

Reading the last merges found nothing more: kept pairs, summonses after a lost gateway, signing attested blocks, a restore's kept reading, the connector's lighter checks, checkpoints' schedule, and parts that run during a copy.

## Runs

Each ran once. All storms of the checker had MinIO and off-site blocks. The commit is the one that was built, or for the first storms of databases the one that was checked out when their build began.

| Seed | Commit | What | Result |
|---|---|---|---|
| 7201 | `08e4b16f` | The checker as it was: liars, restores and a reseat that are killed | **Failed:** the reseat's bug |
| 7202 | `08e4b16f` | Documents, a module, the store killed, a liar | **Failed:** the deal's two forms, and the test's own `Callback` ran out of fuel. Its 120 calls ended once the limit was raised. |
| 7203 | `01ba1804` | The same with an old peer, and three restores | Passed, 5,183 outcomes |
| 7204 | `3321f51f` | An old peer, a liar, two lost sites of which one returns, a reseat | Passed, 3,916 |
| 7205 | `3321f51f` | Twice the rate, a quarter of shared calls slow, faults of workers and gateways | Passed, 10,455 |
| 7206 | `3321f51f` | Small windows, the old peer upgraded, old and empty disks | **Failed:** the deal's two forms |
| 7207 | `3321f51f` | The planted fault | Failed, as it must |
| 7211 to 7215 | `08e4b16f` | `databases/storm-with-withdrawals` | All passed, with 6,000 to 10,000 rows each |
| 7211 to 7215 | `08e4b16f` | `databases/storm` | **Four failed**, and in 7213 a PostgreSQL server did not start in time. That script forbids a cancelled row to end as `not_saved`, which the manual allows. It prints ten findings, and all were of that kind. |
| 7216 | `bb77e0f8` | `databases/storm` again, `storm-of-restores`, `storm-across-releases`, and six scripts of restores and failovers | The first failed as before. The other eight passed. |
| 7221 to 7223 | `01ba1804` | `databases/live-upgrade`, 31 steps | The new script's own mistakes spoiled two. The third passed, with 8,194 rows and 227 calls of the chain. |
| 7231 to 7233 | `df0d7d2f` | Built by mistake with the planted fault | Two failed on documents alone, and the third was stopped. They count for nothing. |
| 7241 | `e230aef6` | Three lost sites of which two return, two reseats and a rotation, with a liar and killed restores | Passed, 7,904 outcomes |
| 7242 | `e230aef6` | Two simulated ledgers with reorganisations, and modules on two ledgers | Passed, 7,153 |
| 7243 | `e230aef6` | Large blocks and slow handlers at five times the rate | Passed, 32,171 |
| 7244 | `e230aef6` | An old peer, every process killed at once, a vouch, a site that returns | Passed, 6,181 |
| 7245 | `e230aef6` | Small windows and short deadlines | Passed, 16,595 |
| 7246 | `e230aef6` | Bursts and faults, each followed by silence | Passed, 275 |
| 7251 | `7b8f748c` | An old peer, three reseats, a restore and a site that returns | Passed, 6,470 |
| 7252 | `7b8f748c` | Three faults at once, with large blocks and a module | Passed, 21,407 |
| 7253 | `1dcd4067` | Faults of stores, gateways, relays and links, after documents' buffers began to be reused | Passed, 3,466 |

After the last fixes, on `83198633`:

| Seed | What | Result |
|---|---|---|
| 7261 | An old peer, a liar, a site that is lost and returns, a reseat and a new module | Passed: 4,559 outcomes, 807 of them deals, with 191 uploads and 54 erasures |
| 7262 | Large blocks, a module, and faults drawn among nodes, gateways, workers and the store | Passed: 10,973 outcomes, 2,462 of them deals, with 325 uploads and 32 erasures |
| 7263 | `databases/storm-with-withdrawals` | Passed, with 28 faults and 9,359 rows |
| 7264 | `databases/live-upgrade` | Passed, with 7,169 rows and 260 calls of the chain |

## Under rules 8

Two more testers, models that wrote none of the code, recorded storms on overloaded cores. **No record showed a call that was lost, repeated or split.** Their reports are in `tapps4` and `tfinal` of [the scripts](../experiments/fault-scripts), with the promises that they left out.
The first ran 14 storms on `2bbc5459`, with about 84,000 outcomes and 274 faults. Twelve passed, and two failed on the harness's own mistakes.

The second ran on `c78c83c5` to `a3170c0c`, which is before [the last fix](bugs/start-replaces-the-keepers-proof.md). Five of its twelve runs passed. It eased no check, and ran no seed twice.

| Seeds | What | Result |
|---|---|---|
| 5509 | A live upgrade from 0.7.0, with both connectors, documents, a module and a Cosmos chain | Passed: 4,000 calls and 3,422 payments |
| 5506, 5508, 5511, 5512 | Power cuts, full disks, wrong clocks, restores and a settlement, three of them beside 0.7.0 | Passed |
| 5505, 5510 | Two ledgers are settled with | **Failed.** A leg stayed locked past the checker's 90 s, and then ended as the others had. It looks again only at growing intervals, as in 0.7.0. |
| 5503 | The same | **Failed.** `settlement apply` refused a true file, since a deal had committed after it was signed. A second draft applied. |
| 5507 | Wrong clocks | **Failed.** Nine timers' `Due` had moved with the clock, as the manual now says. None fired early. The check is stale, and was not replaced. |
| 5501, 5502, 5504 | | **Failed** or did not start, since the set-up had no bucket and an old contract. Their findings were traced only by sample. |

The two faults of settlements are known issues, with no test.
