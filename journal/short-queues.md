# A short queue at an overloaded peer, whatever the timeout

## The problem

[Waiting unsaved](waiting-unsaved.md) saved whatever would end within its timeout, and looked for an overload only among unsaved calls. With the default of ten minutes, a peer that was offered twice what it can do had calls 44 s late after 90 s, and later still as it went on.
0.7.0's tests allowed 10 s, and then 4. They had been given short timeouts to pass, and no longer counted a call's wait in line. A second reader, a model, [found that](eased-tests.md).

## The rule

**A call is saved once the calls ahead of it would end in time, waits unsaved until then, and is refused if that takes its whole timeout or its queue keeps growing.** Two things make the last part hold for long timeouts.

- Saved calls that the peer states as waiting are part of the queue, if they are growing in number.
- While that queue grows, no timeout counts as more than 10 s, or three trips. Later calls then wait unsaved, where they can still be refused.

The tests have 0.7.0's workload and bounds again, and count lateness from when a call was offered.

## Three designs

| | Long timeouts queue, as it was | Saved calls count on every flow | **They count where no timeout is 10 s or less** |
|---|---|---|---|
| 0.7.0's tests | fail, up to 169 s late | pass | pass |
| The model's 20 s flood with long timeouts, seed 1: refused, and p99.9 | 0; 31 s | 22,448; 8.2 s | 22,448; 8.2 s |
| Its floods with short timeouts: refused in all | 904,845 | 927,207 | 904,845 |
| `long-surge` on real processes: refused of 82,728 | 0 | | 31,715 |
| Its wait to be saved and its wait for the worker, at p99 | 43 s for the whole call | | 7.4 and 6.0 s |
| `payment-run` on four cores, seeds 5203 and 5205: refused | 0, 0 | 0, 0 | **7,709, 16,961**, with under 1% of the machine idle |
| Seed 5204, in three runs | 0, 0, 818 | 1,692, 225, 12,865 | 7,367 with 6% idle, and 0 with 24% |
| Two networks side by side at a third of the rate, seeds 5203 and 5205 | 3,609, 3,164 | | 3,433, 1,314 |

Each real figure is one run, on a machine with several times more work than cores, and the runs that refused had the slowest blocks. So they do not prove [the second design](../experiments/admission/README.md) worse. But it refuses a payment sooner, which is the bug that [waiting unsaved](waiting-unsaved.md) had mended.
The third cannot: a flow with short timeouts takes the same decisions as before, and the model's scores for those are the same to the call.
Its refusals above were mostly for the source's own starved blocks. Only the runs side by side met the same machine, and there it refused no more. `payment-run` still needs five seeds on a quiet one.

## What it costs

A flood with long timeouts is refused in part, as under 0.7.0 and `56d5d291`, though all of it would have ended in time. No design can both take 2.5 times a peer's pace for 20 s and keep calls within 10 s.
So that story of the model now asks for a short queue. A burst of 6 s at that rate, and 20 s at 1.2 times, take its place among those that refuse nothing.

Where short and long timeouts share a flow, only the line counts, and calls can be about 2.5 s later. Where nobody states a queue, only timeouts bound it, as in 0.7.0.

## What I got wrong

| Guess | What showed it | Instead |
|---|---|---|
| Any growth of a stated queue may hold calls back. | A worker that stood still for 20 s had 9,790 calls refused. | It must grow in two periods running. |
| A line that has fallen behind the others needs a rule of its own. | The overload then lapsed and came back. | Counting the saved calls leaves so few in line that none falls behind. |
| A long stated queue that stands is an overload. | A small `relay-loss` refused 29 calls to a worker whose blocks and finality take 3 s each. | It must grow, and the bounds stretch with the trip. |
| Saved calls should count only once they are late. | A worker at a sixth of its pace was not limited within 10 s. | The same. |

Eight ledgers of `relay-loss` with workers, at 11,000 calls a second on four cores that other work filled, refused 43,629 and 154,396 calls. In the second the ledgers themselves were overloaded. At 3,200 a second, side by side with the build before, neither refused any, and nor did `hot-stall` at that rate.
The brief's scenarios were not run at full size with this rule.
