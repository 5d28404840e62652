# Waiting unsaved

## The problem

[Credit](credit.md) had to choose at once between refusing a call and saving it, from a guess at a pace. A low guess refused sound calls, and a high one let them expire. [Each false refusal](sound-calls.md) got a special case, which let more of a flood in.
`payment-run` still had up to 6,967 calls refused where `56d5d291` refused none, and a flood of 12 s among 300 members expired 50,000 payments.

Most of those payments shared their routes with calls that had long timeouts. A route keeps its order, so no limit on the payments alone could have saved them.

## The rule

**A call is saved once the calls ahead of it would end in time, and until then it waits unsaved.** It is refused only if that has taken its whole timeout, or if its line keeps growing. [Admission](../docs/internals/admission.md) has the thresholds.

A timeout runs from a call's block, so a wrong guess now costs a short wait. That is what let the special cases go: the gateway may suspect an overload at the first sign, and has 7.5 s to be sure of it before anyone is refused.

What went: the grant's rise and fall, the steered stay, the trend's laps, faltering, resuming, outrunning, widening, and the limit from one slow block. What came: the lines. The rule is 140 lines in `room.go` and 110 in `overload.go`,
where `credit.go` and its helpers in `ages.go` had 400. With the meter and the lines, the package has grown by about 300.

## Four designs in one model

`network_test.go` has members with real submitters, in fake time, and one hub whose worker they share. [`rivals.sh`](../experiments/admission/README.md) plays it with any commit's admission. Each cell has the calls that were refused and that expired, over three seeds.

| | Offered | Plain: `56d5d291` | Credit: `d3d813ff` | Waiting, by shown pace only | **Waiting, by the grant while on time** |
|---|---|---|---|---|---|
| A latency rises to 5 s | 84,135 | 0, 0 | 3,281, 0 | 100, 0 | 0, 0 |
| A worker crawls for 5 s | 54,218 | 3,809, 0 | 0, 0 | 0, 0 | 0, 0 |
| A flood with long timeouts only | 168,617 | 67,875, 0 | 67,851, 0 | 0, 0 | 0, 0 |
| A payment run, and its p99.9 | 81,917 | 0, 0; 1.8 s | 0, 0; 1.8 s | 0, 0; **9.6 s** | 0, 0; 1.8 s |
| A cold start | 66,264 | 0, 244 | 0, 244 | 1,098, 86 | 0, 227 |
| A surge past the hub's blocks | 489,243 | 325,940, 7,593 | 320,821, 0 | 320,166, 0 | 313,569, 0 |
| 2.5 times what the worker carries | 227,919 | 103,780, 60 | 103,052, 769 | 99,033, 2 | 99,047, 2 |
| Ten times | 335,814 | 244,397, 12,555 | 216,889, 41,371 | 249,745, 2 | 249,719, 14 |
| The worker slows tenfold | 96,263 | 38,260, 97 | 34,731, 3,666 | 37,819, 7 | 37,827, 13 |
| An outage of 30 s, one seed | 28,194 | 0, 9,255 | 0, 9,255 | 6,667, 2,055 | 6,667, 2,055 |
| A slow link, one seed | 76,136 | 0, 23,647 | 20,903, 3,952 | 31,017, 0 | 31,020, **1,170** |
| A worker that states no queue, one seed | 76,136 | 0, 29,165 | 30,560, 2,699 | 28,809, 2,206 | 26,760, **3,778** |

The last two columns differ by one line, so they show what trust in the grant gains by itself. Going only by the shown pace is safer where nobody states a queue, but makes every sound burst start slowly. On real processes it had 328 calls of `payment-run` refused, and so it lost.
The thresholds were chosen on seed 1 of this model and on `surge` with seeds 7001 and 7002.

## On real processes

Each figure is one run on a shared machine whose speed swings twofold. The old builds are whole releases, so they differ in more than admission.

| Refused, and expired or stalled | `56d5d291` | `d3d813ff` | Waiting |
|---|---|---|---|
| `payment-run` on four cores, seeds 7101 to 7105 | 0, 0 in the first two | 0, 0 with seed 5204 | 0, 0 in all five |
| Its p99.9 | 4.1 and 4.4 s | 3.9 s | 3.6 to 4.5 s |
| The last build, seeds 7601 to 7605 | | | 0, 0 in all five. p99.9 was 3.3 to 3.6 s, and **12 s** in two where a crowded disk made blocks take up to 1.8 s. |
| On three cores, seed 7203 | 388, 0 | 33, 0 | **427**, 0 |
| On three cores, seed 7204 | 2,040, 0 | | **8,082**, 0 |
| On two cores and a crowded disk, two seeds | 53,640, 15,614 | 60,109, 13,244 | 73,047, 5,257 |
| `surge`, seed 7401 | 105,678, 8,567 | 106,912, 1 | 104,104, **21** |
| `outage`, seed 7401 | 0, 0 | | 0, 0 |
| [A power cut and a flood](../experiments/admission/README.md) past a hub's blocks | | 41,020, 1,500 | 38,802, 68 |
| The same past its CPU | | 117,166, 4,174 | 106,085, 116 |
| The same beside five other networks on one disk | | 159,779, 16,792 | **186,267, 15,629** |
| `flood-short`, seed 7301 | | 1,026,650, 0 | 1,050,797, 0 |

Four cores were not full here, so that row does not tell the designs apart. Three cores were, and then the refusals were nearly all for the source's own blocks, behind 12 s of unsaved calls. The 116 were open when the power went.

At a quarter of their size, the brief's hot stall and relay loss refused nothing, with contracts and with workers. Their timeouts are long, and such a call no longer meets a limit for a queue of 5 s at its peer.

`flood-short` still refuses 1,560 calls 6 to 16 s after its flood, against 1,757. Its load is 18 s late by then, so the flood is still arriving. It ended 2,159 calls a second, `d3d813ff` 2,757, and the same tree with credit 2,023.

`full-hub` refused nothing on 20 cores. On four, beside a build, it had 53,923 calls refused, nearly all in its last window. Its hub then saved a third of what it was offered. They were refused for the hub's own blocks, though they would have ended within their timeouts.
That rule stays, since apps resend an unsaved call after 10 s at most, and [that takes a starved ledger's CPU](overload.md#starved-machines).

### Where a payment's time goes

This is `payment-run` with seed 7104. A call waits for three blocks, which are 600 or 800 ms apart, so the limit is about 1.1 s at the median. It took 1.6 s, and 3.2 s at p99. The network used 2.3 cores during the run.

| Phase, ms | p50 | p99 | The ledgers' means: half, 90%, the last |
|---|---|---|---|
| Sent, to the source's cut | 362 | 816 | 409, 433, 433 |
| Saved | 67 | 179 | 71, 94, 94 |
| Carried, to the destination's cut | 353 | 1,268 | 403, 453, 453 |
| To the cut with a worker's vote | 0 | 1,200 | 135, 682, 682 |
| Decided | 68 | 249 | 70, 102, 102 |
| Carried back | 331 | 796 | 339, 404, 404 |
| Settled | 65 | 170 | 68, 95, 95 |
| Told to the app | 12 | 140 | 10, 30, 30 |

Calls mostly wait for the next block. The last ledger serves the hot pair, and 97% of the slowest hundredth lost most in waiting for a vote. The first row is within one block, so hardly any call stood in a line.

## What it costs

- **A flood's calls are slower.** Those of its first seconds wait for up to their timeout, and then take their usual time. A refusal comes that late too, until the overload is known.
- **Long timeouts queue for long.** A peer that stays overloaded was kept to a queue of 1.5 s. Calls with long timeouts now fill two thirds of their timeout, or a window, before any is refused. That was [undone](short-queues.md).
- **A batch is answered with its slowest call,** so one that waits in line delays the answers to the others.

## What I got wrong

| Guess | What showed it | Instead |
|---|---|---|
| Three quarters of a timeout may be used, if stated calls count twice. | `surge` lost 925 calls. A worker's busiest pairs wait three times as long as the middle one. | A quarter beyond the trip lost 111 and 144, and an eighth in an overload none in the same seeds. |
| A call that is 1 s late ends the trust in the grant. | With latencies of up to 4.7 s and rates that jump, the model refused 4%. | 5 s, unless a queue is stated. This is what lets a slow link's first seconds in. |
| A stated queue counts only once calls are late. | Ten times the worker's pace expired 2,939 calls. | A long one counts at once: 5. |
| No notice means no change. | A route whose calls are all held gets none, so the gateway took them for late, and let nothing go to the peer's other services. | A grant without a notice, or a later call's outcome, clears the count. |
| Each call can wait for its own room. | In a partition, one call with 40 s held up its pair's calls with an hour. | A long call takes its line along. |

I found the last two by reading, after the rule had landed. Each has a test that failed.

I also tried [shortening an overloaded queue gradually](../experiments/admission/README.md). In the model a flood of 12 s then had 9,296 calls refused and not 11,418, but refusals outlasted a flood by up to 8.8 s and not 0.2.

## Traced

- **A starved gateway shed the longest lines, whichever peer they called, and could name a limit of 0.** That was [the onset's rules](../experiments/overload/README.md#rules-for-a-floods-onset), which `2622f679` took out before 0.7.0. An overloaded peer now has only its own lines shed.
- **`one-flood-stops-a-hub` no longer set up,** because its ledgers are off loopback and had no bucket. With one it is right. Its uploads then share the narrow links, and 1,805 of the flood's calls expired or stalled.

## Still open

- Two points that were open here are mended: [resends in line](bugs/line-hides-the-ledgers-answer.md), and [one lane's flood](scouts.md).
- The first 5 s of a flood that nobody states, and of an outage, are saved and may expire.
- A worker's pair that stands still for 2 s counts as held, which frees its room. One of two runs of `deals-get-no-backpressure-for-other-legs` had 5% expire, on crowded cores. That may be why, but it was not traced.
