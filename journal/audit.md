# The audit

## The problem

The checker and the simulation were written beside the product, and the checker reads the ledgers' own events. A wrong
idea shared by both would pass. The audit was written from the design, the docs and the `.proto` files, and sees only
what an app sees. The models that wrote it read product code only afterwards, to explain a finding or to plant a bug.

## Choices

| Question | Options | Choice |
|---|---|---|
| What is the truth? | Ask the source about each key; or have the contract keep a book. | A book, read through `Query`. A look-up is one of the things on trial, and cannot show that a handler ran twice. A handler that is about to fail writes to the book first, so a write that is not discarded shows too. |
| When is a read stale? | Order reads by the client's clock; or by the height that each names. | Height. A status or a source's counter then has exactly one right value, whichever gateway gave it. The client's clock is used only for the promise that one gateway never goes back. |
| When is a wait too long? | Give the judge the list of faults; or infer them. | Infer. A ledger is working while its stream reports blocks, and a plain call between two working ledgers has 20 s. Any means of causing faults will then do. That excused a ledger which halts for no reason, and a 44 s halt passed with only a line in the report. So whoever causes the faults now states the longest silence that they explain. |
| Who misbehaves? | Have the author of the faults restore a ledger and run a bad relay; or have the audit play both. | The audit, on its own host. They then need nothing from the other machines, and their lies, freezes and thaws fall inside every fault. |
| How can a lie reach the verifier? | Race the honest relays with altered deliveries; or seal forgeries anew at the pending cursor. | Both. An altered delivery is nearly always a duplicate, which a ledger turns down unread. The liar never carries honestly, since that could hide a stall. |

## What it found

No call was ever lost, repeated, reordered or split. It found two halts and three departures from the manual, all fixed.

| Finding | How | Cause |
|---|---|---|
| Both CometBFT ledgers halted for 42 to 44 s when their clocks went back 40 s, though the clocks were put right after 10 s. | Imitated hosts, at `fb00340` | That commit made voters wait for a block's slot, with no bound, and compared wall with monotonic time. Its own test moved both clocks together. |
| A simulated ledger halted for 22 s, until it was restarted, when its clock went back 30 s. | Large blocks, at `140a378`; a 9 s silence in the run before had been put down to a pause | It chose the next slot before it ran a block, and slept for it afterwards. Only a step during a block shows this, so it takes a busy ledger. Three steps back in a run made to provoke it all missed. |
| `FROZEN` told apps to resend, where the API's page says never. | The first freeze: the audit's caller resent until its time ran out | Any refusal with a time to retry became `same key`. |
| A thaw whose answer was lost failed when it was run again. | One `TestPromises` in twelve, when a kill fell on the thaw | Only additions were reported as already made. The audit now thaws twice. |
| One validator's clock a minute ahead doubled a ledger's pace. | Clock faults, before `f4b72a6` | Only the proposer kept the pace. The fix caused the first halt above. |

The runs, but for `TestPromises` and those of a few seconds:

| Run | Calls | Longest wait | Breaches |
|---|---|---|---|
| Kills and pauses at 6,000 calls/s, on each engine | 296,948 | 6.2 s | 0 |
| Four storms of 150 s: random kills, pauses, and validators wiped with their watermarks | 190,928 | 10.1 s | 0 |
| Clocks moved 40 s each way on ledgers, validators, gateways and relays | not kept | 2.9 s | 0 |
| [Imitated hosts](../experiments/audit-hosts): a first draft, `f4b72a6`, `364ed01` | 591,417; 594,229; 594,177 | 7.8; 6.9; 7.4 s | 0 |
| From here on with the liar, the freezes and the rotations: imitated hosts, `fb00340` | 594,560 | 6.6 s | `FROZEN`; the CometBFT halt |
| Imitated hosts: `7a049f4`, `140a378` | 596,752; 596,740 | 7.0; 8.3 s | 0 |
| Large blocks, `5da22c3` | 1,077,345 | 23.5 s | `FROZEN`; the audit's slow reader (below) |
| Large blocks, `1429446` | 1,200,177 | 10.5 s | the thaw |
| Large blocks with six steps of the clock and no other fault, `d5740d3` | 1,500,652 | 8.8 s | 0 |
| Large blocks, `140a378` | 1,023,028 | 10.8 s | the simulated halt |
| Large blocks, `a481b16`, twice | 1,111,213; 1,268,032 | 12.0; 9.4 s | 0 |
| 20 machines, `79fee9c` | 820,444 | 6.8 s | 0 |
| 20 machines, `a481b16`: overload, then distance, loss and slow disks | 518,550 | 12.4 s | 0 |
| **20 machines, `6815959`, the final commit** | 839,438 | 7.0 s | 0 |
| **20 machines, `6815959`, large blocks** | 953,892 | 12.1 s | 0 |

In the run with overload, two-core nodes of each engine were offered 31,000 calls/s, lost power meanwhile, and refused
265,088 attempts as `GATEWAY_FULL`. Then came round trips of 80 to 200 ms with 1 to 2% loss, and disks of 40 and 60
operations a second. It says nothing of goodput: the audit's pipeline drops its stream at the first refusal and resends
everything, and after 15 s it got under 1,000 calls a second through the simulated ledger.

### Did the faults happen?

A separate program on each machine sent the others its clock five times a second, logged whom it stopped hearing, and
appended to a file on the data disk without syncing. In the runs under faults M, that file was empty after
each power loss whose log survived. In the six machines' logs that were read for it, each cut showed in the directions
meant and no other. Each pause and clock step showed at its size, and each replaced machine had an empty disk.

A ledger's four validators lost power one after another, within about 2 s. The replaced validator's machine was powered
off and then swapped for a new one. It caught up in 17 s and in 25 s, and the ledger then ran on its vote while another
was paused. The relays' machine was destroyed, and replaced 90 and 120 s later.

## Under rules version 2

The audit at `6815959` passed while workers could oversell and any relay could read every call: it had an ideal worker and
looked for neither. A model that wrote none of the new engine, catching up, encryption, shifts, dated keys, history or
membership added checks for them. Unlike the first audit, it also read that code for ways to break each promise.

| Question | Options | Choice |
|---|---|---|
| How is a worker's safety seen from outside? | Model the rounds; or run a worker that breaks if they are wrong. | Both. A model of rounds repeats the design's idea of them. Two copies of a shop keep their stock near zero, and each vote states how many of its pair's calls it counts on, so one void vote that counts shows. |
| How is a copied history checked? | Read through the gateways; or ask each node. | Each node. A gateway uses one node, and would hide the other three. |
| When are keys forgotten? | Move clocks; or use the shortest window. | A window of 10 s, which works on any machine. The Go client then gives up some calls in an outage, and the judge demands only that they are never saved. |

### Found by reading, and fixed

No run broke a promise of safety. These came from the code and from the manual's warnings.

| Finding | Seen | Fix |
|---|---|---|
| A node that `node add --replace` had removed still held the ledger's decryption key, since the rotation came while it was listed. | With real processes: the same key file on the removed node, and another after the fix. | Each node replaces the keys that it held when it learns of a departure. Retiring the key in the removal's block would not do: nodes hear of it up to 2 s later, and share the new key meanwhile. |
| The manual's recovery from one surviving disk left the other validators waiting, with no end, for a second witness. | With real processes, once the log had been retired. | The data is copied to a second node, and the log says so. Believing one peer would let one faulty node supply a state. |
| Nodes deleted their blocks without checking the archive's attestations or seeds, which proofs need. | In a test with a forged span. | Both are checked first. |
| A `Sender`'s call that outwaited the key window of the call before it would be out of order for ever. | In the code. | A resend names no call that is known to be saved. |

### The judge's checks of workers

The author of the shifts had rewritten them. They held W1 and W3 for each pair, and fell short in two ways, both closed:

- Nothing checked W2 across pairs.
- An offer could pass over any call that later stalled, so starving a call was excused. Now only one near its deadline is.

The excuse for W4's early stalls reaches a stall limit past any expiry. That is the widest margin that the rule allows, and it stays.

The check for privacy looked for one pair of names that no call has, so it could not fail. It now looks for names and
payloads that nearly every call has. Four bugs were planted with a build overlay, and `TestPromises` caught each: a floor
that ignores decisions, a round that never ends, no horizon for dated keys, and a client that calls an unknown fate a refusal.

### Runs

All on imitated hosts, pinned to eight cores of an AMD EPYC that others were using, with 3 simulated ledgers, 2 CometBFT
ledgers and 30 relays. From the second on, the disks' images were in memory.

| Run | On | Calls | Longest wait | Breaches |
|---|---|---|---|---|
| `--disks` | `7b6f95e` | 314,862 | 44.7 s | P5, recovery and workers, all for time |
| `--disks` | `431c4c6` | 329,570 | 5.6 s | 0 |
| `--disks`, with guests | `40511bc` | 329,526 | 5.7 s | 0 |
| `--storm` | `7effed2` | not judged | | The script stopped at 200 s. |
| Power losses at 6,000 calls/s | `1a956a5` | 639,875 | 6.3 s | 0 |
| `--storm` | `a2e4976` | 278,090 | 5.4 s | 0 |
| **`--disks`, after the last fixes** | `d7feb9b` | 329,615 | 5.7 s | 0 |
| **`--storm`, after the last fixes** | `d7feb9b` | 278,061 | 5.2 s | 0 |

- In the first, another program stalled every sync on the machine three times, for 25 to 50 s. Ledgers that no fault touched
  slowed to a block in several seconds at the same moments. The schedule and the limits were not changed for the second.
- The first storm's script restored a disk without syncing it, and a later power loss emptied the network file. It now syncs.
- `TestPromises` keeps every relay paused while two `admin rotate` commands run, and P5's bound assumes a relay. So it fails if
  those commands take most of 20 s. It was not changed.
- The last two ran once each, at the same time and on separate cores. Beside them `TestPromises` passed with 9,926 calls and a
  longest wait of 5.4 s, and so did the wiretap's tests.

**On separate machines**, at `8f57130`: 14 virtual machines saved 935,750 calls in 560 s. The longest wait was 5.9 s, and no
promise was broken. The faults were real power losses, one of them of all four validators at once, pauses, cuts one way and
both, and clocks moved 60 s. All four validators' machines were replaced by empty ones in turn.
A second run, at `d7feb9b`, saved 936,547 calls. Its longest wait was 6.1 s, and no promise was broken.

### Parents and verdicts

These proofs came after the audit's checks were written, and the audit does not export them. A test with real processes does, on
both engines and after rotations, for a handler's call to a worker. It verifies them, has altered ones refused, and searches a
relay's tape for their salts and hashes. The wiretap also guesses each block's whole tree of verdicts. Nothing was found.

Three bugs were planted with a build overlay, and each was caught: verdicts salted with no seed, a parent with a salt of
zeros, and a parent with its outcome's salt.

### A rotation that was sent twice

`TestReplacingMachinesThroughFaults` once failed under load with "this block already has a rotation". It kills
`admin node add --replace` and runs it again, and both runs' rotations can fall in one block. Two equal rotations sent
together gave the same refusal. The command now takes a refusal as done if the ledger has the validators that it asked for.
The failed test was not changed. Its seed fixes only the moments of the faults, so the new test is the evidence for the fix.

### Still weak at that time

- A node that came back empty believes an archive that any node of its ledger can overwrite.
- A validator restored with an old `last-signed` can vote twice, if the ledger needs it while another is absent.
- A node that never proposes, or dies just then, does not replace a key that it gave to a departing node.
- One rotation, while one validator heard nothing, cost seven slots of 0.5 s.

## Under rules version 3

The last audit found nothing while one validator could lie, a failed write could mute one, and the archive could lose history:
it ran none of those. A model that wrote none of the fixes added a schedule for each, and read the new code for ways past them.

| Question | Options | Choice |
|---|---|---|
| Where does the liar live? | In the audit's binary; or in a program of its own. | Its own. It needs the product's internals, which the audit may not import. The audit orders it to lie over its port, counts its lies, and takes no evidence from it. |
| How does a power cut hit a window of 25 ms? | Cut at random and often; or hold a goroutine there. | Hold it, through a build overlay. The rest of the node runs on for 0.2 s, so that what it has published gets out. With the sync of a block's transactions left out, one such cut halted both CometBFT ledgers for good, and the audit failed. |
| How does a disk fail? | Errors injected above the filesystem, as in `harness/disks`; or a real filesystem that is filled, frozen and shut down. | The real one. It fails every file at once, the index's too, and found what the injected errors had not. |
| What is a snapshot? | The data directory with old keys; or the whole disk. | The whole disk. The earlier script deleted `last-signed` on a restore, as the manual then said. |
| When is the archive read? | Only after the faults; or also during them. | Both. The first run with a bad bucket mended it before the whole history was read. |

### Found

| Finding | How | State |
|---|---|---|
| A ledger with no archive that lost all its data made a second block 1 beside a live peer, and called an executed call withdrawn. It took nine rotations, or one before the upgrade. | By reading, then with real processes. Peers kept attestations for eight roots, and an empty disk can check only the first. | Fixed, and both reproductions now get no answer. |
| On a full, failed or deleted disk a node stopped working but did not exit. One logged 1,478,491 lines in 78 s, and its ledger halted when another validator paused. | `--bad-disks`. Closing the history waited for a flush of its index, which Pebble retries for ever. | Fixed. |
| On a starved machine, quick handlers overrun a block's trial in round after round. Each refusal throws the work away, so blocks took 10 s and more. | `--aimed` and the default schedule. | Changed twice. The first change was not enough, and the second has not met such a load: see [the last runs](#the-last-runs). |
| A copy of the state starts from nothing at each restart. When it outlasts the gap between faults, a second and a third validator lose their disks before the first is whole. | `--aimed`, where 374 MB took 11 s, and `--storm`. | Open. |

One guess was wrong. A gateway that stays up while all four validators go back, with no peer to know better, was expected to follow
the second history. It stopped, and said why.

### Runs

All on imitated hosts, two at a time, on 32 cores that others kept at a load of 60 to over 200. No limit or schedule was eased after a failure.

| Run | Product at | Calls | Longest wait | Breaches |
|---|---|---|---|---|
| `--liars` | before `39944a8` | not judged | | Pinned to eight busy cores and starved. The script stopped when a cut missed its moment, and now goes on. |
| `--snapshots` | before `39944a8` | | 4.9 s | Starved likewise: three silences of 17 to 65 s. |
| `--liars` | `39944a8` | 254,547 | 9.2 s | 0 |
| `--aimed`, with seven moments | `39944a8` | 752,581 | 10.7 s | One silence of 22 s. |
| `--bad-disks` | `276149a` | not judged | | Nodes did not exit. |
| `--bucket` | `276149a` | 266,106 | 4.2 s | 0 |
| `--upgrade` | `2c75b64` | 249,011 | 5.1 s | 0 |
| `--snapshots` | `0ff66f3` | not judged | | Two paused nodes were told to stop by something outside the run, just as its shell ended. |
| `--snapshots` | `0ff66f3` | 258,284 | 4.0 s | 0 |
| `--aimed` | `0ff66f3` | 756,869 | 6.8 s | One silence of 54 s, with two validators empty. |
| `--storm` | `5ed710f` | | | At a load over 200, three validators were left empty. Their ledger stopped, as it should, and so could not be judged. |
| Power losses at 6,000 calls/s | `e3ef73c` | 467,309 | 14.3 s | Four silences of 16 to 40 s, while simulated ledgers also stalled for up to 13 s. |
| `--liars`, with excerpts of the past from here on | `9de3b71` | 244,745 | 7.0 s | 0 |
| `--bad-disks` | `9de3b71` | 233,874 | 11.9 s | 0 by the judge. The script wanted two nodes to exit that had nothing to write, since the other two already had. That check now excuses only this, and another model read it. |
| `--bucket` | `cb0a5ce` | 265,920 | 4.5 s | 0 |
| `--disks` | `cb0a5ce` | 329,040 | 8.2 s | 0 |

### The last runs

A model that wrote neither the product nor the audit ran each schedule at most once on a commit, three at a time. Load is the
mean of the machine's load average, on 32 cores. Silences under 5 s are not recorded, and the limit is 15 s.

| Schedule | Product at | Calls | Longest wait | Longest silence | Load | Breaches |
|---|---|---|---|---|---|---|
| none | `9878453` | 482,068 | 9.6 s | 20.4 s | 160 | **recovery** |
| `--storm` | `9878453` | 277,536 | 6.7 s | 9.4 s | 175 | 0 |
| `--aimed` | `9878453` | 921,692 | 11.1 s | 7.5 s | 135 | 0 |
| `--liars` | `9878453` | 254,857 | 5.8 s | 6.6 s | 45 | 0 |
| `--bad-disks` | `9878453` | 235,807 | 6.2 s | 11.8 s | 35 | 0 |
| `--upgrade` | `9878453` | 249,028 | 4.1 s | | 33 | 0 |
| `--snapshots` | `9878453` | 258,654 | 4.3 s | 10.0 s | 33 | 0 |
| `--bucket` | `9878453` | 266,248 | 4.1 s | | 33 | 0 |
| none | `121c6d8` | 639,774 | 5.8 s | 9.8 s | 31 | 0 |
| `--aimed` | `121c6d8` | 923,693 | 6.7 s | | 26 | 0 |
| `--liars` | `121c6d8` | 254,901 | 6.0 s | | 30 | 0 |
| `--storm` | `121c6d8` | 278,121 | 5.1 s | | 21 | 0 |
| `--disks` | `121c6d8` | 329,701 | 6.0 s | | 21 | 0 |
| `--large-blocks` | `121c6d8` | 1,148,857 | 10.4 s | 7.7 s | 24 | 0 |
| `--bad-disks` | `121c6d8` | 235,866 | 11.3 s | 10.5 s | 22 | 0 |
| `--upgrade` | `121c6d8` | 248,914 | 4.1 s | | 24 | 0 |
| `--snapshots` | `121c6d8` | 258,923 | 4.1 s | 9.2 s | 23 | 0 |
| `--skip-block-syncs`, which must fail | `121c6d8` | 37,738 | | | 18 | Both CometBFT ledgers halted, and 15 checks failed. |

- **The breach.** At a load of 265, one validator was paused for 8 s and then all four for 6 s, and one height stayed open through
  both. Two nodes refused its first round for slow handlers, and a third refused the next two. `121c6d8` lets the tolerance grow with the round.
- **The later pass does not test that change.** At a load of 31 the busy ledger's nodes refused no block for slow handlers, where they had logged 93 refusals.
- Nodes logged conflicting votes only under `--liars`. At `9878453` those were counted by key, and came from one in each set of validators.
- At `121c6d8`, `liars.toml` carried 600,791 calls through 11,340 lies with no violation or refusal, and the engine simulation passed seeds 3,001 to 4,000.
- **No schedule ran on `5fa6498`,** the last change to the engine. There `TestPromises` passed with 9,303 calls, and so did seeds 4,001 to 4,300.

**On separate machines**, at `5fa6498` and run by another model: 13 virtual machines saved 1,331,141 calls in six minutes, and no promise
was broken. The faults were ten power losses of one host, three of all twelve, a pause and a cut, with no liar. The longest silence
was 10.9 s. The judge then ran out of 16 GiB while saving the history, so none was kept.

Reading the judge against the manual found the gaps that [the manual now lists](../docs/review/promises.md#what-it-does-not-cover).

### Tests that changed

The model that added the schedules read every change to an existing test from `7ef977a` to `2c75b64`, and two later ones to `restore_test.go`.

| Change | Judgement |
|---|---|
| `TestThreeOfFourResumeWithoutTheFourth` expects progress where it expected a halt. | Sound. The halt guarded against a second vote, and the test's switchboard still fails on any. |
| `TestWhatTheAdminCannotDo` expects an unknown upgrade to be refused by the mempool and the vote, and not by the block. | Sound. Refusing it in the block is what forked two builds. |
| The audit's amnesiac cannot reach other ledgers' nodes while it forks. | Sound, since it would otherwise refuse to fork. `--snapshots` checks that refusal. |
| The archive's test no longer wants a lost manifest to be named. | Slightly looser. A lost object of blocks must still be named. |
| Fresh reads are promised only within one life of a gateway. | A narrower promise. The judge was left as strict as before. |

## After joined deliveries, grouped keys and the new admission

A model that wrote none of those changes, or the engine's new core, read them for ways to break a promise and found none. The audit's
load could not be shown to reach them: nothing said whether a run had joined a delivery or forgotten a second.

| Question | Options | Choice |
|---|---|---|
| How does a run show that it came to a rare path? | Go's coverage counters; a metric for each; or a statement added by the build overlay. | The overlay, which leaves a file. Killed processes write no counters, and the product needs no such metrics. It showed at once that no key was ever forgotten singly, so some dated calls now stall for longer than the key window. |
| How are collected votes reached with four validators? | Sets of 25; or a lower threshold in the overlay. | The overlay, as `--collect`. |
| When has a refusal for load a ground? | Repeat the gateway's rule; or ask for what any such rule needs. | The second: a window that is filling, or a call 1.5 s late on that ledger or route within the last 20 s. It says nothing just after a fault, so `--overload` ends with a quiet minute. |
| What if a starved `TestPromises` lacks a kind of event? | A longer load for everyone; or judge the history so far, and go on until it has them all. | Go on, for up to two minutes. Under the race detector at a load of 600, it did so for "a caller's half full of bytes". That run was stopped before its verdict. |

A history is now saved one element at a time, since the whole text was held in memory. The saving was not measured.

### What failed on the way

- **The first `--overload` never ended,** and had 357,818 refusals with no ground. The audit's pipeline dropped its stream at the first
  refusal, before any answer said "saved", and sent the same 12,000 calls again for ever. After a refusal for load it now hears the rest.
- **The second failed R15.** `ferry verify` had just stopped trusting retired validators, and a rotation fell between a freeze and its
  evidence. Evidence and forgeries are now tried with `--trust-retired`, and true proofs both ways. Another model read both changes.
- **Small blocks do not make a gateway call its ledger overloaded.** The second and third runs never came to that path, most likely since
  a service meets its fixed share first. The fourth did, with larger blocks and validators that are paused for 1.7 s in every 2.

### The runs at be8fa7a

Each ran once, three at a time, at a load of 7 to 48 on 32 cores. The engine simulation passed seeds 9,000 to 9,399.

| Schedule | Calls | Longest wait | Longest silence | Breaches |
|---|---|---|---|---|
| none | 645,691 | 6.6 s | 9.8 s | 0 |
| `--aimed` | 945,929 | 5.3 s | 5.3 s | 0 |
| `--liars` | 269,616 | 6.2 s | 6.6 s | 0 |
| `--liars --collect` | 269,854 | 6.3 s |  | 0 |
| `--snapshots` | 274,001 | 3.8 s | 9.4 s | 0 |
| `--upgrade` | 263,621 | 4.5 s | | 0 |
| `--storm` | 294,234 | 5.0 s | | 0 |
| `--bad-disks` | 250,155 | 6.2 s | 11.2 s | 0 |
| `--disks` | 348,883 | 5.8 s | | 0 |
| `--bucket` | 281,544 | 4.5 s | | 0 |
| `--large-blocks` | 1,230,237 | 10.9 s | 6.3 s | 0 |
| `--uneven --collect` | 201,991 | 6.0 s | | 0 |
| `--overload` | 262,861 | 8.8 s | | 0 by the judge. **The run failed,** since no gateway called its own ledger overloaded. |
| `--skip-block-syncs`, which must fail | 40,028 | | | 16 checks failed. |
| `--skip-syncs`, which must fail | 22,300 | | | 16 checks failed. |

- `--overload` was not run again or changed. A limit needs a queue that grows while calls are late, and the pipeline stops at 3 s of
  calls, so it probably gets there only by chance. The default schedule did come to that path, with no breach.
- Every other path in `build.py` was reached too, and `--upgrade` forgot a second and cancelled in a run under the new rules.
- Only the two liars voted twice, which also shows that the check can fire.

### Tests that changed since 432792b

Those not listed were moved or renamed, are at least as strict, or went with forecasts and previews.

| Change | Judgement |
|---|---|
| The admission's model lost its ledger of three calls a block, when the least limit rose to 1,024. | **Weakened; restored,** with the product. |
| `TestALedgerThatCannotKeepUpRefusesAndRecoversR8` ignored failures of other kinds. | **Weakened; restored.** Its blocks are smaller than before, so it is short of space as well as time. |
| Parked deliveries were checked only for being held, and not for how long. | **Weakened; restored.** |
| `TestDataNeedsTheToken` took an answer with no data. | **Weakened; restored.** |
| A delivery may be held for 3 s, and not 1 s. | Follows the design. No schedule has blocks far enough apart to hold one so long. |
| The history's tests expect blocks to leave a span at a time, and the power-cut test runs four cuts at once. | As strict. |

## Where the audit was wrong

- It reported that a proof verified with an altered `path`. It had changed one base64 digit. An outcome that is alone in
  its block has a path of two bytes, and the digit's changed bit was padding, so the bytes were the same. The check now
  flips a bit of the decoded bytes, at the start, middle and end of three fields: nine forgeries where there were three.
- Its first check of fresh reads covered statuses alone. The API's page promises more, so queries and counters are now
  held to it as well, against all that the gateway had said on any stream.
- It reported a renumbered delivery as admitted. When the cursor stood just before it, the new number was the true one.
- It reported waits of up to 23.5 s. Its reader dropped one response in six and then slept, and fell 12 s behind on blocks
  of 190 responses; queries had seen those calls' block 10 s earlier. It now leaves at most once a block. The bound is the same.
- It reported a wrong index after a thaw. It had taken a refusal as final while an earlier attempt lay in a paused gateway,
  which the API's page warns against. That run's history was not kept, so this rests on the timing. It now withdraws the key
  in just that case, which arose five times in the next nine runs, and demands that the key be unsaved.

## Can it fail?

- The judge's test breaks a recorded history in each of the ways that it knows, and requires the check meant for that
  way to report it.
- `hosts.py --skip-syncs` builds a ledger that syncs neither its log nor its watermark. One power loss at the peak took
  58 MB, the ledger refused to start on the damaged log, and the audit failed with 121,389 saved calls not found.
- Six bugs were planted with a build overlay. It caught unchecked signatures, a stall limit doubled, one halved, and a
  thaw that pardons nothing. It missed a callee's window in bytes doubled, because its flood filled that window exactly,
  and catches it now. It cannot catch segments that are never deleted, since a ledger does not serve them either way.

## Not covered

- **Size.** Five ledgers and 30 relays, with one ledger at a time at its share of the peak.
- **Lying ledgers.** Its one bad ledger is simulated, and only forks. Attested nonsense, and reorgs other than by a crash,
  are the simulation's.
- **The sweep's prompts.** The liar surveys every ledger, which mostly silences them, so the relays' turns are what is tested.
- **Machines.** They were virtual, their power losses drop whole writes and tear none, and a pause stops programs and not
  the kernel.
- The hold on unacked results, the deletion of segments, attached ledgers, and memory.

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

**Since `7e1a4ea`.** The model that ran the last audit wrote none of the product, and read every change to existing tests,
scenarios and the harness up to `6815959`. No scenario was edited, and no test that remains has a looser limit or timing, or another seed.
The first two changes below cover less than before.

| Change | Judgement |
|---|---|
| The simulation's liar dates each forgery a day later than the last. | Follows a narrower rule. A thaw now pardons seals dated before it, so the old undated forgeries would no longer freeze. The liar therefore never backdates new nonsense, which a real one could, to be turned down without being frozen again. Replayed evidence was added, with a planted bug. |
| The test of the old throttle went with it. | Replaced, and not like for like. It showed that two blocks a minute late refuse nothing. The new ones show that for a pause of 4 s inside a block and 10 s between blocks, and add goodput, a bounded queue and real processes. |
| A second thaw is expected to succeed. | Sound. The old test held the product to the fault that the audit found. |
| The client's tests expect a refused key of the app's own to be withdrawn, and a resend that is invalid to be settled by its key. | Stricter. The case of a key with no attempt in doubt is kept, for keys that the client makes. |
| The pacer's check of stale time moved to `TestFreshness`. | As strict. |
| `TestMergeRenumbersPairs` was deleted. | With the function, which nothing else called. |

## After the fixes of the fourth release

One run each unless said, at 05a96a7. Until 596c80e queries ran in child processes. All but one shared 32 cores with other tests, at a load of 25 to 60.

| Schedule | Calls | Result |
|---|---|---|
| `--liars`, `--snapshots`, `--bad-disks`, `--bucket` | 269,573; 273,171; 249,057; 281,751 | Passed. |
| `--overload` | 276,521 | No promise broken, but failed: no gateway came to call its ledger overloaded. [Earlier runs](bugs/standing-queue-is-never-limited.md) passed three of six. |
| `--upgrade` | 262,534 | A first run could not start, for a service that the released plan lacked. The second failed: both CometBFT ledgers were silent for over 30 s after a power loss in mixed builds. That fits the wait under rules 2 that closed the double vote. |
| none, twice; `--aimed` | 617,759; 532,032; 517,440 | Failed: the books could not be read back in time, so most checks had nothing to go by. That was seen in the first two, and the third fails the same checks. [The child processes were undone](bugs/handlers-and-queries-that-never-return.md). |
| none, on an idle machine, at 8b3b6b9 | 658,496 | The books were read. Failed on P4, R3, R4 and R5, with calls that expired or stalled without cause in block time. |
| `--aimed`, at 596c80e, with queries in the node again, beside CI | 941,652 | Passed. |
| none, likewise | 658,423 | The books were read. Failed on the same four promises. |

In both of those failures P1 to P3 held, and every example that was kept has `sim-1` at one end. Its clock is a minute behind for 24 s. The jump back to the right time then left its block time
43 s ahead. Under R24 each end shows a deadline in its own block time, so the two differ, while the judge wants them equal and compares the source's with the destination's block time.
That fits the examples of P4, R3 and R4. [The product and the judge have both changed since](bugs/corrected-clock-puts-ledger-ahead.md).

An independent reader, a model, also found the judge's check of long stalls unsound: it takes a pair's head to be tried in every block. That may explain one earlier failure of `--overload` on R5, and clears no broker.

## After the corrected clock

Three runs at a time, on 32 cores that others kept busy. Load is the five-minute mean at a run's end. No run had the four free cores that it needs throughout. Each run is listed, in order within its schedule.

| Schedule | At | Load | Calls | Result |
|---|---|---|---|---|
| none | `cc70a3a`, unfixed | 219 | 317,912 | Failed: P4, R3 and R4 for the clock; R5; R8; four silences of up to 37 s. |
| none | `b85bc2b` | 219 | | Not judged. The script's copy of the network raced with the audit's own files, and no longer does. |
| none | `2a55492` | 199 | 637,250 | Failed: the last reading's minute ended with a fifth of the listings unread. |
| none | `409a5d4` | 165 | 656,249 | Failed: likewise, with a twentieth unread; R8. |
| `--collect` | `e24091d` | 247 | | Failed: the books were not read in that minute, so most checks had nothing to go by. |
| `--collect` | `409a5d4` | 85 | 657,067 | Failed on R8 alone. |
| `--overload` | `cc70a3a` | 276 | 149,473 | Failed: a silence of 20 s. |
| `--overload` | `b85bc2b` | 223 | 222,601 | Passed. |
| `--overload`, [with its third peak](bugs/standing-queue-is-never-limited.md) | `2a55492`; `409a5d4` | 227; 166 | 302,434; 342,804 | Passed twice. |
| `--upgrade`, from `f61d537` | `b85bc2b` | 277 | 237,307 | Passed. |
| `--upgrade-second` | `e24091d` | 254 | 259,041 | Failed only on [the known wait](bugs/restored-validator-votes-twice-under-rules-2.md), of 33 and 34 s. Nobody voted twice. |
| `--uneven` | `946d95a` | 179 | 201,370 | Passed. |
| `--disks` | `cc70a3a`; `1e7a54c` | 219; 267 | 324,317; 275,935 | Failed twice, on silences of up to 20 and 29 s. |
| `--disks` | `409a5d4` | 137 | 347,977 | Passed. |
| `--storm` | `946d95a` | 191 | | Not judged, for the same race. |
| `--storm` | `1e7a54c`; `e24091d` | 280; 266 | 213,411; 273,564 | Failed twice, on silences of up to 74 and 26 s, in which two validators were copying or catching up. The first also on R8. |
| `--storm` | `409a5d4` | 91 | 294,065 | Passed. |
| `--large-blocks` | `e3fc450` | 271 | 215,455 | Failed: silences of 26 and 32 s around a power loss. |
| `--large-blocks` | `e24091d` | 188 | 521,751 | Passed. |
| `--skip-syncs` | `946d95a`; `e24091d` | 222; 269 | | Failed twice, as it must. In the second, whose log was read, `sim-0` refused to start. |
| `--skip-block-syncs` | `946d95a`; `409a5d4` | 174; 202 | | Failed twice, as it must. In the second, both CometBFT ledgers halted. |

`--disks`, `--storm` and `--large-blocks` passed on a repeat at a lower load, with no fix aimed at them. That points to starvation, and does not prove it.

**The default schedule has yet to pass.** No run of the fixed build broke P4, R3, R4 or R5 where it read the books. Two things remain:

- **R8, in four runs.** A source counts a call's payload until its receipt arrives, and then the result in its place. The judge cannot see receipts, so it counts the payload until the outcome's block. The two differ when a
  callback waits for a later block. In the two runs that were traced, the excess was exactly the calls whose callbacks lagged behind those of their batch. The protocol says only "unsettled". Neither side was changed:
  the judge needs a receipt's height to stay as strict, and holding the payload's room for longer changes blocks' results.
- **The last reading** has a minute for 1.3 million listed calls and the books, which a busy machine misses. The limit was not changed.

**R5.** The earlier examples were not kept, and no run here gave one for the clock. By reading, the check of long stalls held a deadline against block time, as the others did. The one example here was on a starved `sim-0`, whose blocks
took up to 3 s and were not full. It fits a limit on a slow service, which the judge cannot see.

## On reserved cores

Each run had four cores to itself, unless it says eight. Every run is listed, in order within its schedule. The last column is the last reading's time, of its limit.

| Schedule | At | Calls | Result | Reading |
|---|---|---|---|---|
| none | `e56223e`, with the old check of R8 | 555,984 | Passed. | |
| none | `26b3173` | 557,623 | Passed. | 39 of 60 s |
| none, on eight cores | `abe0962` | 584,302 | Passed. | 27 of 60 s |
| none | `2618186` | 656,474 | Passed. | 41 of 60 s |
| `--collect` | `26b3173` | 545,526 | Passed. | 34 of 60 s |
| `--disks` | `e56223e`; `e7641bc` with the archive's fix | 348,377; 348,664 | Passed twice. | The second, 22 of 120 s |
| `--storm` | `26b3173`; `2618186` | 294,042; 294,153 | Passed twice. | 24 and 28 of 120 s |
| `--large-blocks` | `26b3173` | 497,696 | Passed, with a longest wait of 16.6 s of the 20 allowed. | 42 of 180 s |
| `--overload` | `26b3173` | 316,375 | Passed. | 20 of 180 s |
| `--liars` | `26b3173` | 268,561 | Passed. | 18 of 120 s |
| `--snapshots` | `26b3173`; `2618186` | 272,628; 271,276 | Passed twice. | 20 and 26 of 120 s |
| `--aimed` | `9de62a8` | 943,309 | Passed. | 71 of 120 s |
| `--bad-disks` | `9de62a8` | 248,970 | Passed. | 21 of 120 s |
| `--bucket` | `9de62a8` | 281,664 | **Failed: [both CometBFT ledgers lost old blocks](bugs/replaced-nodes-lose-what-the-archive-lost.md).** | Never ended |
| `--bucket` | `e7641bc` with the fix; `2618186` | 281,517; 281,526 | Passed twice. | 20 and 23 of 120 s |
| `--upgrade` | `9de62a8`; `2618186` | 263,388; 263,446 | Passed twice. | 23 of 120 s in both |
| `--uneven` | `9de62a8` | 201,429 | Passed. | 19 of 120 s |
| `--skip-syncs` | `9de62a8` | | Failed, as it must: `sim-0` refused its damaged log. | |
| `--skip-block-syncs` | `abe0962` | | Failed, as it must: both CometBFT ledgers halted. | |

- **R8.** [The judge was wrong](bugs/audit-counts-payloads-after-their-receipts.md), and now dates receipts. The old check also passes the histories of the three later default runs and of `--collect`. So these runs did not meet
  the case that it misjudged, which only its test and the earlier traces show.
- **The last reading** held, with 1,308,499 listed calls in 41 s. Neither it nor its limit was changed, and it was not timed against `f61d537`.
- **The load.** Four cores were about 80% busy between peaks. `--large-blocks` saved under half of what it has on an idle machine, and four of the five runs of the default faults 11 to 17% less.
- `--upgrade-second` was not run.

## On the last fixes

These are all the runs at `92b48a8`. Four ran at once, on four cores each, while other tests loaded the rest of the machine. The three that failed then ran once more on eight cores, with the same schedule and limits.

| Schedule | Calls | On four cores | On eight |
|---|---|---|---|
| none, `--overload`, `--aimed` | 462,138; 297,258; 620,254 | Passed. | |
| `--disks`, `--bad-disks`, `--storm` | 348,343; 248,337; 293,738 | Passed. | |
| `--bucket`, `--upgrade`, `--uneven` | 281,370; 263,333; 201,636 | Passed. | |
| `--liars` | 268,518; 269,617 | **Failed:** a silence of 16.2 s. | Passed. |
| `--large-blocks` | 426,373; 698,617 | **Failed:** a silence of 15.5 s. | Passed. |
| `--snapshots` | 105,243; 273,032 | **Failed:** `comet-0` halted for good, so its books could not be read and 15 checks broke. | Passed. |

- **Liars.** A validator that was put back took 8.4 s to copy 35 blocks, and beside a liar the ledger needed its vote. Why it took so long was not traced.
- **Large blocks.** `sim-0` was ready half a second after its start, and made no block for over ten more. That was not traced either. The passes on eight cores suggest a lack of CPU in both, and do not prove it.
- **Snapshots.** The schedule takes it that blocks are made between its backup at 104 s and the return to that at 107 s. `comet-0` attested none, so it rightly went on from block 181, to 185.
  At 114 s the schedule put back all four disks of 107 s, and so the only copies of those four blocks were gone. Every node then refused to answer, on a peer's proof of block 185.
  The schedule should wait for a block there. It was not changed.
- `--collect`, `--upgrade-second` and the two that must fail were not run again.

A checker by another model, which wrote none of Ferry, passed 32 storms of 2,290,821 calls at `80adcae`, and caught each of 14 faults that were planted in a record.
It only counts refusals for load. Five storms had some, and whether they were needed is not known.

## Under rules 5

Each schedule ran once, on a machine that other work kept at a load of 12 to 390. **Four of eleven passed.** None showed a lost call, a split outcome or a wrong answer.

| Schedule | Calls saved | Result |
|---|---|---|
| The default, `--storm`, `--uneven`, `--bad-disks` | 658,440; 294,146; 201,881; 248,510 | Passed. |
| `--liars` | 266,404 | No promise was broken after the change below, and the longest silence was 13.3 s. **It failed all the same,** since no node came to the aimed moment within 2 s. |
| `--aimed`, `--overload`, `--snapshots`, `--upgrade` | 941,641; 347,122; 273,323; 263,697 | **Failed:** 14, 21, 35 and 27 refusals for load, for which the judge found no ground. |
| `--large-blocks` | 218,094 | **Failed:** a simulated ledger was silent for 23 s, at the highest load. |
| `--bucket` | | **Did not finish:** the schedule asked the bucket for a recovery file that was not there. |
| `--disks` | | Not run. |

- **The refusals were not traced.** Those that were read all said that the worker `shop` answers more slowly than it is called, with a limit of 8 calls. The judge takes no late call to a worker as a ground.
  So either it has yet to learn of [swamped workers](stated-backlogs.md), or a gateway reports a worker that is not swamped.
- **A first run of `--liars` failed** on a silence of 30 s after every validator had lost power. A cold start now waits for every member, and the audit keeps one of its own down. Its operator now runs `ferry proceed`
  without the audit's absent guests, as the manual says. First runs of `--aimed` and `--large-blocks` were stopped for the same reason.
- **The silence of `--large-blocks`** began 4 s before a power loss. The first block after the start was cut within 4 s, and heard 13 s later. The next was cut 10 s after it.
  That fits one block of up to 200,000 steps of resent calls on a starved node, since two audits then shared about three cores. It was not run on free cores.
- The script no longer built, since four statements that it patches had moved. It also took the liars' retired keys for strangers', since a rotation now deletes them. Both are fixed, and `--upgrade` starts from `31ec329`.

## What those failures were

### Large blocks

A simulated ledger was silent for 23 s around a power loss, and for 15.5 s in the release before. A node fits its blocks to its speed, but one that has just started knows none.
So its first block took all that the clients had resent, which was 69,603 calls and 13.5 s in one run. A simulated ledger now starts again with a budget of 10,000 steps, and keeps a budget for eight blocks.
One block would not do, since the first is often empty.

Both builds ran side by side on the same six cores, which other work also used. The table has the longest silence of `sim-0`, in seconds.

| The machine's load | After the first power loss, before | With the budget | In the whole run, before | With the budget |
|---|---|---|---|---|
| 63 to 276 | 11.0 | **23.1** | 14.9 | **23.1** |
| 58 to 144 | 13.5 | 5.5 | 13.5 | 12.9 |
| 46 to 126 | 7.7 | 5.1 | **15.4** | 5.5 |

- **The budget is no cure for a starved machine.** The block that ended the silence of 23.1 s saved only 1,538 calls, and single runs of a trivial handler took over a second.
- **The later silences remain.** Those of 12.9 to 15.4 s include a pause of 3 s. In two of the three, the slow block was one of callbacks, which the budget bounds only by whole deliveries.
- A CometBFT node has no such budget at its start. No run showed that it needs one.

### The script

- **`--bucket`** listed the bucket, and a node then deleted an outdated recovery file. The script now allows that for recovery files alone. Those files also took the listing past one page, and
  with a process for each object its faults came up to 38 s late. It now sends its requests together.
- **`--liars`** gave nodes 2 s to come to the moment of its power cut. Beside a liar, blocks can be further apart. It now also waits for the first node, for as long as a ledger may be silent.
- **No CometBFT node read its archive any more.** Nodes now keep every block beside a shared directory, which all schedules but one used. Nothing failed, so it went unseen. They now use a bucket with versions.
- `--upgrade-second` is gone, since this release does not work beside the second.

### A node that loses its records

`TestReplacingMachinesThroughFaults` once took a node's records while the last other node in its file was being replaced. It failed now and then, and [was eased](bugs/tests-that-failed-now-and-then.md).

| Option | Result |
|---|---|
| Have the test run `member fetch`, as the manual said. | That is a warning in place of a fix, and covers less than the first test. |
| Take the ledger's record from a peer. | A thief of the record key could then choose whom the node believes. |
| Take only addresses from a peer, and believe a quorum that proves its seats there. | **Chosen.** It needs the light client, which the last release lacked. |

A node of the last release may stand for a seat without proof, so a thief's nodes could have posed as such. Nodes that only a peer has named get no such allowance. A simulated ledger has no seats, and still needs `member fetch`.
The test has its first fault back, and also loses the records once all those nodes are gone. It fails without the change, and passed 30 runs of 30 with it.

### Trials on the way

These ran on several builds, before gateways stopped refusing calls to a worker that only falters. Load is the median of the machine's one-minute average, on 32 cores.

| Schedule | Results, in order |
|---|---|
| `--large-blocks`, `--upgrade` | Passed. |
| `--liars` | Passed twice. |
| `--disks` | Failed on 15 of those refusals. Passed with the bucket. |
| `--collect` | Failed on 15 of those refusals. |
| `--bucket` | The script stopped at a long listing. Failed on 18 of those refusals. |
| `--snapshots` | The script stopped, since it gave `restore` no credentials. Passed, at a load of 450. |
| `--storm`, at a load of 529 | Failed on silences of up to 68 s. A copy of 38 MB of state took 26 s. |
| `--bad-disks`, at a load of 543 | Failed on a silence of 18.3 s, and on a node that did not exit while its disk was full. Neither was traced. |
| `--skip-syncs`, `--skip-block-syncs` | Failed, as they must. |

## The last runs under rules 5

Every schedule ran once on one build, which lacked only the last half hour's changes to the release. Three ran at a time, beside other work. **Eight of thirteen passed.** Each failure then had one more run, which does not undo it.

| Schedule | Load | Calls saved | Longest silence | First run | Second run |
|---|---|---|---|---|---|
| The default | 83 | 658,026 | 9.4 s | Passed. | |
| `--collect` | 228 | 631,509 | 13.4 s | Passed. | |
| `--disks` | 82 | 348,998 | Under 5 s | Passed. | |
| `--bad-disks` | 92 | 248,396 | 11.3 s | Passed. | |
| `--bucket` | 104 | 281,500 | Under 5 s | Passed. | |
| `--overload` | 78 | 346,435 | Under 5 s | Passed. | |
| `--uneven` | 80 | 201,744 | 8.2 s | Passed. | |
| `--upgrade` | 397 | 256,952 | 13.9 s | Passed. | |
| `--aimed` | 342 | 719,979 | 28.6 s | **Failed** on two silences. | Passed at a load of 63, with 945,659 calls and a silence of 6.0 s. |
| `--snapshots` | 424 | 185,052 | 44.1 s | **Failed** on three silences. | Passed at 80, with 272,619 calls and 11.2 s. |
| `--liars` | 263 | 183,869 | 68.5 s | **Failed** on four silences. | Passed at 80, with 269,377 calls and 8.4 s. |
| `--storm` | 212 | | To the end | **Failed:** `comet-0` halted. | Passed at 83, with 294,598 calls and under 5 s. |
| `--large-blocks` | 56 | 892,127 | 7.1 s | **Failed:** `admin reencrypt` never finished. | Passed with the fix, at 31, with 1,014,700 calls and 9.4 s. |

- **`--large-blocks` found a regression.** `admin reencrypt` had come to wait for one more block, so that it could resume after a late approval. On blocks of 2 s it took 4.4 to 6.0 s, against 2.4 to 3.9 s at `31ec329`, and the audit
  gives it 4 s. It now waits so only where approvals are needed, and takes 2.5 to 3.9 s. No test in CI covered this.
  Every change has since come to begin with that block, so that no command acts on an old registry. `TestReencryptTakesThreeBlocks` keeps it from taking more.
- **`--storm` outran the copies.** It takes a validator's disk about every 10 s. Three validators ended up with block 81, and only the fourth had block 191. They waited for a second node to vouch for that, and their logs asked for `ferry restore`.
  The judge could not read the ledger, so it reported every call there as lost. Nobody ran the restore before the script deleted the disks, so this run shows neither a loss nor that there was none.
- **The other silences** fit faults that ran into each other. In `--snapshots`, the step that restores the ledgers lasted until the next fault was due. In `--liars`, an empty validator took 23 s to catch up while its vote was needed,
  and a power cut followed. In `--aimed`, the power failed every 8 s, and a start and a block took about as long. Only the longest silences were read, and the second runs point to starvation without proving it.

## Under rules 6

Eleven schedules ran once each on `ea87249a`, three at a time, while other work kept the 32 cores at a load of 50 to 180. None was run again, and `--large-blocks` was left out. They saved 3.6 million calls, and lost, repeated or split none.
The overlay had to be mended first, and `--upgrade` now begins on `3cac4e4d`.

| Schedule | Result |
|---|---|
| None, `--bad-disks`, `--bucket`, `--disks`, `--storm`, `--uneven`, `--overload` | Passed. |
| `--snapshots` | **Failed:** a silence of 19 s. Two validators were put back, and took 10 s to copy 90 MB of state. |
| `--liars` | **Failed:** silences of 25 and 28 s, around a power cut. |
| `--aimed` | **Failed:** silences of 35, 37 and 16 s. |
| `--upgrade` | **Failed:** one call's stall limit began again with no cause that the judge knows, as its ledger went to rules 6. |

The long silences of `--liars` and `--aimed` fell in the same 40 s, in which even the simulated ledgers missed blocks. That points to the machine, and does not prove it. The renewal was not traced.

## Tests that changed since the fourth release

A model that wrote none of them read every change to a test of `31ec329`, function by function, and the changes to the checkers and judges. About 160 tests had gone or were renamed, most of them with the mechanism that they tested.
Those were matched to their successors by name, and about a dozen were read. The restorations below were made by that reader.

| Change | Judgement |
|---|---|
| The simulation summoned every relay every second or two, for anything that a ledger was owed. | **Eased, and restored.** It now waits as a node does: 8 s for receipts, and a minute for an ack. Seed 703 then showed that a refused delivery could add to a block's timing notes, which is fixed. Seeds 1 to 12,000 pass. It is still a model of the summonses. |
| A ledger's only witness answered after 50 s, and not an hour. | **Eased, and restored.** |
| A relay's questions to healthy nodes had lost their bound. | **Eased, and restored.** |
| A lost part of an archived span no longer had to give an error. | **Eased, and restored.** |
| The test that a worker's unanswered votes take bounded memory was deleted. | **Restored.** |
| A standby's takeover from expiring calls had another workload. | **Restored,** beside the new one. |
| The judge charges a call at most 8 s for the time in which every relay is paused. | Kept. P5 assumes a relay, so the old check failed a right product on a slow machine. The pause now takes about 6 s, and up to 8 s the two checks are the same. Past that, nothing bounds the two rotations in it. |
| The bench counts a call as on the floor if a block on demand is a quarter of an interval late. | Kept. The floor itself became earlier, by half an interval on average for each block. No latency, excess or verdict depends on it. |
| A node that alone reaches the archive starts before a third node does. | Kept, but **the promise is narrower,** since a warm start asks nobody. [The manual](../docs/internals/stale-data.md#what-no-start-can-tell) now says so. |
| The test of a silent proposer also mutes a second node at first. | Sound. The test is new since the release, and asserts the same. |
| The checker allows for calls that a gateway passes, and the judge times a worker's stall from its hand-over. | They follow W4 and W6. The judge **no longer bounds the stall of a call that was never handed over,** except by its deadline. |
| The audit's operator names its own absent members at a cold start. | Sound. It never names an audited ledger, and the limit on a silence is the same. |
| Two tests of the documents accept a histogram's series, a label that is not the first, and a time after a step of a trace. | Sound. Each still fails on a name that no process gives. |
| Block time may advance by one interval over a restart while the ledger is ahead. | Follows R24, and it still may not fall. |
| The Python worker's test of votes on a halted ledger was deleted. | It cannot set up, since a copy now joins its crew in a block. `Vote` no longer waits for its block. It is back, with a finality of 8 s in place of the halt. |

## Under rules 7

These ran two or three at a time on `6156e078` or a commit beside it, while other work kept the 32-core machine at a load of 50 to 150. That is not the idle machine that the audit asks for.

| Schedule | Result |
|---|---|
| None, `--liars`, `--bucket`, `--overload`, `--disks`, `--storm` | Passed at their only run. `--overload` left its CometBFT ledgers at 200 ms, since the script still looked for 500. |
| `--snapshots` | Its first run stopped in the script, whose restore lacked `--old-validators-gone`. With that it passed. |
| `--upgrade` | Its first run never began, since the script named no absent member to the last release's nodes. With that it passed. |
| `--bad-disks` | **Failed.** A ledger whose four disks were full for 8 s was silent for 15.3 s, against a limit of 15. The load was 148. |
| `--uneven` | **Failed** on one refusal with no late call, and never came to a join. Idle time had counted as a queue's age, the check knew no late callee, and the script had left the pace at 200 ms. With [all three changed](sound-calls.md) it passed. |
| `--aimed` | **Failed.** Both CometBFT ledgers were silent for over 100 s, and one call held its pair for 10.7 s. |

The silence of `--aimed` is traced. A replaced validator needed 25 s to copy 160 MB of state, and the schedule cuts its power every 12 s, so it began again each time. A second was then replaced, which left two of four.
The other ledgers have no fence, so their cold starts waited for that one. All went on once the copy was whole. **A copy of the state does not resume after a restart.** The held pair is not traced, and its data was not kept.

No run showed a lost, repeated or split call.

## Under rules 8

The script no longer built, since two of the statements that it marks had been rewritten. `TestTheHostsScriptFindsAllThatItPatches` now notices that. With it mended, these ran on `2bbc5459` with their disks in memory, beside other work on 32 cores.

| Schedule | Load | Calls saved | Result |
|---|---|---|---|
| `--bad-disks` | 88 to 164 | 247,903 | Passed. The longest silence was 11.4 s. |
| `--aimed` | 29 to 97 | 946,169 | **Failed** on nine sightings of a worker's call that held its pair past the limit of 2 s. No silence was too long. |

**The judge was wrong.** Both calls that it printed were waiting when all four validators lost power. A late block counts against a worker for only 250 ms more than an interval (W6), and the judge knew that. But it dates blocks by the streams of outcomes, and took a gap only between two heights in a row.
The blocks around a power cut have no outcome, so it charged each whole outage to the call. In one case blocks 354 and 356 were 1,995 ms apart, and in the other blocks 466 and 472 were 2,437 ms apart.

It now counts a whole interval for each block with no date, and treats the lateness that is left as one block's. So it excuses nothing new while a ledger is on time. Where several such blocks in a row are each a little late, it excuses up to 250 ms more for each than the rule does.
A model that did not write the change read it, and accepted it. The same history then broke no promise, and the planted faults of the judge's tests are still caught. The held pair under rules 7 may have had the same cause, but its data is gone.

**A second run of `--aimed` failed on five silences,** the longest of 39.6 s. It had the new judge, at a load of 114 to 244, and afterwards tasks still waited for a core 65% of the time. It broke no other promise.
In the first silence the script's own start of the validators came 6 s late, and the next power cut on time. In the longest ones, a replaced validator was still copying 286 MB of state when a second was replaced, which left two of four.
That copy took 19 s undisturbed, and the power failed every 13 s. It did go on after each restart, and both ledgers went on once the copies were whole. The first run had the same schedule and none of these silences.

`--upgrade` still began with 0.6.0, and now begins with 0.7.0. At a load of about 160 it failed on [a bug](bugs/upgrade-renews-a-stall-limit.md) in the first block of rules 8, and broke no other promise.

With that fix, `--upgrade` passed with 263,732 calls, at a load of 62 to 144. A third run of `--aimed` on the same build passed with 944,044 calls and a longest silence of 10.4 s.
Its load went from 45 to 289, so the load average alone does not explain the second run, and nothing was changed for that one. A copy of the state that outlasts the gap between two lost disks still silences a ledger of four.

### After the last fixes

All eleven schedules **passed at their first run** on `b52e1a05`, which has the last change to the product. They ran six at a time with their disks in memory, at a load of up to 90 on 32 cores. The machine had no other work, but for two scripts that slept.

| Schedule | Calls saved | Longest wait between two working ledgers, s |
|---|---|---|
| None | 658,335 | 6.1 |
| `--liars` | 269,780 | 10.9 |
| `--snapshots` | 272,580 | 5.4 |
| `--aimed` | 945,878 | 6.5 |
| `--bad-disks` | 248,403 | 2.8 |
| `--bucket` | 281,829 | 4.0 |
| `--upgrade` | 263,659 | 4.2 |
| `--overload` | 329,700 | 11.9 |
| `--uneven` | 202,109 | 5.6 |
| `--disks` | 349,126 | 6.1 |
| `--storm` | 294,400 | 5.0 |
