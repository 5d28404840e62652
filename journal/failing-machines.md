# A machine that takes a gateway and a copy with it

## The problem

Copies of a worker use one gateway until it fails, and one of them usually shares its machine. When that machine fell silent, the other copy left the gateway after 0.25 s. Its next gateway then waited
1.75 s more for blocks to show that the first copy was gone too. No scenario on one machine had both fail together, so `scenarios/worker-failures.toml` was written.

## Options

| Option | Judgement |
|---|---|
| A copy that has lost its gateway summons all the others | It takes out idle and slow copies at sound gateways. |
| The gateway sends each copy a list of its neighbours | It needs a message at each join, and a field to send the list back. |
| **A gateway names its copies in sequence, and the copy says `lost_gateway`** | Chosen. `replaces` then tells the next gateway who the neighbours were. Two gateways' names collide as rarely as before. |
| The next gateway infers that from a foreign `replaces` | A client moves on after any failure of a stream, so sound neighbours would be taken out. |
| **A shorter wait for a copy at any other gateway** | Chosen too, since copies may be spread. It is three blocks of 200 ms where it was seven, and grows with the gaps that such copies leave, and after each summons. |
| **That wait counts blocks as well as time** | Chosen. At full size some hubs' blocks took 1.5 s, and a summons by the clock could overtake a sound copy's queued votes. This was found by reading, and the trial's logs do not say whether it happened. |
| Two blocks | A slow call's sign leaves 200 ms after a block, so a sound copy would have under 0.2 s to spare. |
| The heir votes in the block that moves the pairs | It would save one block of 200 ms. The heir's round must be foretold, and its ballot void if the old copy's last votes land first. Not built. |

Taking out a live copy voids its votes on their way, and it joins again. That costs time, and no answer rests on it.

## What it gains

These are p99.9 in ms, for `ferry bench scenarios/worker-failures.toml` with the seeds 81 to 86, on 32 quiet cores of an AMD EPYC. The two builds ran in turn, two seeds at a time. Both are `5889bbce`.
The first ignores `lost_gateway`, waits 1.75 s as before, and lacks [the change below](#a-restart-that-waited-for-other-pairs). No trial had a violation or a refusal.

| Window | Before | After |
|---|---|---|
| Calm | 605 to 613 | 605 to 614 |
| A gateway and a copy fall silent | 2,181, 2,195, 2,247, 2,290, 2,205, 2,336 | **999**, 827, 808, 951, 951, 978 |
| A copy hangs | 767 to 794 | 758 to 811 |
| A copy is killed | 609 to 637 | 607 to 612 |

Both copies begin at one gateway there, so the gain is that of `lost_gateway`. The shorter wait for copies that are spread has tests, and was not timed.

What is left is the time to notice, the block that moves the pairs and the block with the heir's votes. Only the second could go.

A copy that hangs within 20 s of being taken out is still allowed 0.8 s, and p99.9 was then 1,386 and 1,397 ms. That keeps a starved copy from being taken out again and again. A copy that has lost its gateway no longer pays it.

## A restart that waited for other pairs

Among many pairs nearly every run is a `restart`, which waits until `Commit` has the verdicts that it may depend on. A call that another copy's early ballot decides is never seen to wait, so the stream took its verdict
to concern every pair. It now notes it under its own pair.

The trials were of `worker-wait.toml` with no faults, 20,000 pairs each way and `wait_ms = [20, 200]`, beside those above, with the seeds 90 to 92. The gain is small.

| | Mean, ms | p99.9, ms | Calls decided in the block that they arrive in |
|---|---|---|---|
| Before | 459, 458, 458 | 644, 744, 673 | 29, 32 and 32% |
| After | 449, 440, 445 | 620, 619, 619 | 37, 39 and 32% |

## Other trials of that build

Each ran once on the same machine, and none had a violation. `hot-stall` and `relay-loss` were cut to six ledgers and 3,000 calls a second, with two copies of a worker for every service.

| Scenario | Result |
|---|---|
| `hot-stall` | One call stalled, as planned, and its pair caught up in 3.5 s. |
| `relay-loss` | None was refused, expired or stalled, and it caught up in 11.4 s. On four cores of a crowded machine, this build refused 66,273 calls and the one before these changes 64,213. |
| `instant-small`, seed 6601 | The median in calm was 865 ms. p99.9 was 1,655 in calm, 1,852 while patching and 2,162 with hung nodes. The cut-off refused 316 calls. None expired or stalled. |

## What is left

A copy on a starved machine joins again as soon as it is taken out, and at full size a few did so five times or more. A pause before each further join would leave their pairs to the sound copy.
And an app leaves only a gateway that is silent, not one that is slow. Neither was built.
