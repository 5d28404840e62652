# The audit

## The problem

The checker and the simulation were written beside the product, and the checker reads the ledgers' own events. A wrong
idea shared by both would pass. The audit was written from the design, the docs and the `.proto` files, and sees only
what an app sees. The model that wrote it read no product code until it had run.

## Choices

| Question | Options | Choice |
|---|---|---|
| What is the truth? | Ask the source about each key; or have the contract keep a book. | A book, read through `Query`. A look-up is one of the things on trial, and cannot show that a handler ran twice. A handler that is about to fail writes to the book first, so a write that is not discarded shows too. |
| When is a read stale? | Order reads by the client's clock; or by the height that each names. | Height. A status or a source's counter then has exactly one right value, whichever gateway gave it. The client's clock is used only for the promise that one gateway never goes back. |
| When is a wait too long? | Give the judge the list of faults; or infer them. | Infer. A ledger is working while its stream reports blocks, and a plain call between two working ledgers has 20 s. Any means of causing faults will then do. The price is that a ledger which halts for no reason and recovers is excused, so the report lists each silence for a reader to match with a fault. |

## What it found

No broken promise. All runs were on one shared 32-core machine.

| Run | Calls | Longest wait | Breaches |
|---|---|---|---|
| `TestPromises` on two cores, the first time | 6,494 | 5.8 s | 2, both the audit's own mistake (below) |
| Kills and pauses at 6,000 calls/s, on each engine | 296,948 | 6.2 s | 0 |
| Four storms of 150 s: random kills, pauses, and validators wiped with their watermarks | 190,928 | 10.1 s | 0 |
| Clocks moved 40 s each way on ledgers, validators, gateways and relays | not kept | 2.9 s | 0 |
| [Imitated hosts](../experiments/audit-hosts), a first draft of the script | 591,417 | 7.8 s | 0 |
| Imitated hosts, at `f4b72a6` | 594,229 | 6.9 s | 0 |
| Imitated hosts, at `364ed01`, after the last fixes | 594,177 | 7.4 s | 0 |

In the run at `f4b72a6`, a power loss took up to 4.6 MB of unsynced writes from a ledger's host. Each of the ten silences began
with a fault on that ledger, and outlasted it by 2.3 s at most.

One thing was not as documented. With one validator's clock 60 s ahead, a CometBFT ledger made 20 blocks in 5 s instead
of 10, and with one 40 s behind, up to 14. Each node plans the next block from the last proposer's stamp, and a stamp
from a slower clock looks like a slot that has passed. Nothing was lost or split, and the pace came back with the clock.
It is not fixed; the engine's table of failures now says so.

## Where the audit was wrong

- It reported that a proof verified with an altered `path`. It had changed one base64 digit. An outcome that is alone in
  its block has a path of two bytes, and the digit's changed bit was padding, so the bytes were the same. The check now
  flips a bit of the decoded bytes, at the start, middle and end of three fields: nine forgeries where there were three.
- Its first check of fresh reads covered statuses alone. The API's page promises more, so queries and counters are now
  held to it as well, against all that the gateway had said on any stream.

## Can it fail?

- The judge's test breaks a recorded history in each of the ways that it knows, and requires the check meant for that
  way to report it.
- `hosts.py --skip-syncs` builds a ledger that syncs neither its log nor its watermark. One power loss at the peak took
  58 MB, the ledger refused to start on the damaged log, and the audit failed with 121,389 saved calls not found.

## Not covered

- **Separate machines.** None could be had. The imitated hosts share a kernel and have no network delay,
  their clocks move only for Go's `time.Now`, and a power loss there closes connections where a real one would not.
- **Liars.** No relay or ledger of the audit lies, and no simulated block is reorganised except by a crash. Those need
  the internal formats, and are the simulation's.
- **Size.** Five ledgers and 30 relays, with one ledger at its share of the peak.
- Windows in bytes, the length of the stall limit, and memory.

## Tests that changed after they failed

A failed fault test calls for a fix to the system. A test that was itself wrong may give way only to one as strict,
checked independently. A model that had written none of it read the history of the tests and the harness for such changes.

| Change | Judgement |
|---|---|
| After seed 621, the simulation asked for a freeze only once a restored head had passed the cursor. | **Weakened; now stricter than at first.** See below. |
| The simulation's worker voted 8 calls ahead, not its whole inbox. | **Weakened; restored.** The model's error was to queue votes without waiting for answers, and it now waits. |
| The simulation's liar stopped forging for a ledger that had frozen it. | **Weakened; restored.** Only the expected freeze was wrong, and only that is skipped. |
| The conformance suite put its restart before its rotation. | **Weakened; restored.** A check's peer could not follow an earlier rotation, but the swap lost the restart after one. The rotation check now ends with a restart, and all three engines pass. |
| A forged proof has a decoded bit flipped, not a base64 digit changed. | Stricter. The old forgery could be the true proof. It was never committed, so this rests on the account above and on the present code. |
| `TestThreeOfFourResumeWithoutTheFourth` expects a validator that lost its last signature too to wait for the fourth. | Sound. The old test demanded a vote that could contradict an earlier one. The new one still demands progress when only the data is lost, and adds the halt and the recovery. |
| Hot pairs are spread over services, after `partition.toml` gave refusals. | Sound. The scenario format leaves services open, the refusals were R8 at work, and more calls now pile up behind the cut. `lanes.toml` keeps the one-service shape. That shape does fill its half of the route in this partition. |
| Each forger has a key of its own. | Sound. The format asks for a registered relay, and the forgeries, their rate and the failure on admission are the same. The forger no longer carries honestly as well; a shared key only tested the limit on streams. |
| A fault's backlog is only the calls that waited through it. | Stricter. It excuses fewer calls, and leaves the catch-up time alone. |
| `TestBalance` lets one of 300 relays own 90 routes, not 70. | Looser, but no fault test: it followed the [ranking](ranking.md) to units twice as large. |
| The nine given scenarios. | Unchanged but for comments. |

**The fork check.** Relays had since learnt to repeat their evidence, and the first form of the check passed the default
2,000 seeds. It failed on seeds 2746, 3425 and 8505, and never covered a head behind the cursor. With that case added,
seeds 321 and 439 failed too. There were two bugs, both in the relay:

- The sweep looked only for cursors behind their heads, so nobody showed the fork of a route whose watchers were all dead.
- A watcher could keep a head from the lost history, which no later notice lowered.

A relay now doubts a head that contradicts its cursor in two of its sweeps, forgets what it knew, and shows the fresh
head. One sweep would not do: on a busy route a segment often arrives between the two surveys. Seeds 1 to 12,000 pass,
and a new planted bug that silences the doubt is caught at seed 321. The 100,000 seeds were not run again. A model that
wrote neither version then read the four restored tests, and found each at least as strict as the one before.
