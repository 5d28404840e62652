# Round trips that vary kept a Go worker's runs short

[An independent tester, a model, found this regression](uneven-calls-get-long-runs.md). A handler answers nine calls in ten from memory,
and otherwise makes one trip of 50 to 150 ms for its run. It fell behind for good at 200 calls a second, which f61d537 served.

`client/speed.go` compares each run with the last lone offer, so a slower trip looks like a second dear call. Only a long run tells the two apart, and any long run stalls calls if they turn slow within it.

## The fix

`client/stretch.go` takes that risk only for a pair that is two seconds behind, and whose mean cost for an offer was steady and at most 250 ms in two samples.

- The trial has as many offers as short runs answer in the time of four to eight dear ones: at most 5 s of them, and 512. That time is its budget.
- Long runs go on while they cost under half of what short ones did. They double only when full, so only while the pair is behind.
- Each failed trial makes the pair's samples four times as long, up to 256 s, and holds back other pairs' trials for three times what it took, up to 15 s.
- A long run of over 5 s sends every stretched pair back to one offer.

It replaces the memory of a cost for 24 free offers, and the 2,048 offers for which that was suspended.

## Results

A model in virtual time ran the client's own queue, like `client/shapes_test.go`, with no window. It played f61d537 as answering up to 1,024 of a pair's offers at once. It was not kept, and the rule was tuned on its 16 seeds.
The real runs used each version's client against the present gateway, on a busy machine. They lasted 60 s, twice, for the older clients, and 120 s, once, for this one.

Calls served within 5 s of the load's end, in per cent, on 1, 4 and 14 pairs:

| Handler | Where | f61d537 | Before | Now |
|---|---|---|---|---|
| A tenth need a trip of 50 to 150 ms, at 200 calls/s | Model, 120 s | 100, 100, 100 | 68, 62, 67 | 100, 100, 100 |
| | Real | 100, 100, 96 | 60, 64, 71 | 100, 100, 100 |
| Half need a log-normal one, median 80 ms and sigma 0.7, at 200/s | Model | 100, 100, 100 | 19, 19, 20 | 100, 100, 100 |
| | Real | 100, 100, 85 | 16, 23, 17 | 100, 100, 100 |
| A tenth need one of 200 to 600 ms, at 50/s | Model | 100, 100, 100 | 55, 53, 54 | 100, 100, 99.9 |
| | Real | 100, 94, 79 | 51, 53, 51 | 100, 100, 97 |

The last case needs over a minute to catch up. In 60 s, a nearly final form of the rule served 73%.

Stalls in the model, when all or half of the last two seconds' calls take 0.25 to 2 s more. Each handler had 48 runs on each of 1, 4 and 14 pairs. A stall is 30 s of a pair's waiting.

| Handlers | f61d537 | Before | Now |
|---|---|---|---|
| Four with no round trip, which keep up | 14,115 | 22 | 46 |
| Three with no round trip, already overloaded | 10,995 | 30 | 553 |
| The three above | 11,389 | 910 | 1,299 |
| Six others with round trips | 36,278 | 23,335 | 20,486 |

On real processes, a tenth of the calls took 50 to 150 ms each, and the last 40 took 2 s. On 1, 4 and 14 pairs, f61d537 rolled back 2, 4 to 8 and 20 to 28 calls in the time watched.
The earlier rule rolled back 0, 0 and 10 to 14, and this one 0, 0 and 11.

## Cost, and what is left

- Calls that turn slow during a trial can stall, as the second table shows. An independent tester, a model, showed it on real processes, with one batch and no round trip.
  One call in fifty took 300 ms, and then 40 in a row took 1 s. In three of four runs, 220 to 305 offers came at once, and one call each of that caller and of a quiet one stalled.
  449317d stalled none, and f61d537 stalled the same two in the one case that it ran. `TestCallsThatTurnSlowDuringATrialDoNotStall` shows it.
- A handler with a fixed trip that few calls need may now fall two seconds or more behind before it gets long runs.
- **Open, and also a regression:** a pair learns only in its turns, so runs grow slowly where a lap is long. In 120 s on 64 pairs the model serves 100, 82 and 53% of the three handlers' calls, against 100, 100 and 95% for f61d537.
  With a fixed trip of 1.5 s on 14 pairs it serves 3.5%, as before this fix, against 94%. `TestAHandlerWithALongLapOfRoundTripsSoonKeepsUp` shows it.

## What failed

A first attempt asked that no case be worse than under the rule before, and no rule met that.

| Tried | Why not |
|---|---|
| Fit a cost for each run and each offer from decayed sums | Noise passes for a cost for each run. Three tests fail. |
| Alternate a length and its double, and move to the cheaper | Lengths drift up where neither is cheaper. Four tests fail. |
| Always pass over free runs | A few dear calls get long runs again. One test fails. |
| Forgive a run that the dearest recent lone offer would explain | It helps only the first handler, and not always. |
| Begin a trial once a pair has been busy for two seconds, or is one second behind | A handler with dear calls, at four fifths of its capacity, gets there by chance. One test fails. |
| Let each pair find out for itself that calls have turned slow | On 4 and 14 pairs, the first two handlers stalled almost as many calls as under f61d537. |

`TestAHandlerWhoseRoundTripsVaryAndAreSeldomNeededKeepsUp`, `TestAHandlerWhoseRareRoundTripsVaryKeepsUpOnSeveralLanes` and the first three tests of `client/stretch_test.go` were seen to fail without the fix.
