# A core for the engine's decisions, and one package for CometBFT

## The problem

The engine's `node` had 44 fields and 80 methods. Each rule read the clock, the disk or CometBFT where it stood, so
it could be tested only through four real nodes or by building half a node by hand. [The simulation](engine-simulation.md) made the
engine safe to change, and left it as hard to read.

## The design

| Package | Has | Kept so by |
|---|---|---|
| `comet/bft` | The state machine, its log and signer, and the encodings of votes and blocks. No type of CometBFT's leaves it. | An import rule |
| `comet/decide` | Standing, later blocks, rounds to pass and leave, absent proposers, timeouts, cuts and parts, the trial's verdict, repair, reports | An import rule, a ban on the clock, and a test for goroutines and loops over maps |
| `comet` | The disk, links, host and execution, and a `switch` that performs the effects | |

`relay/decide` had no such rule, and now shares the first two.

## The options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| The core calls an interface that the shell implements | Closest to the old code. But the interface has some 25 methods, and a test must fake them all. |
| The shell asks the core one question at a time | Fewest lines. The order of the questions is itself a decision, and would have stayed untested. |
| One struct of effects, as the relay has | Order matters here: a pass is synced before the machine starts, and a trial is judged before the cut. A struct hides that. |
| **An ordered list of small effects** | Chosen. It prints as a line of a script. |

Three rules asked the host something in mid-decision. How much work waits became a threshold in the effect: "send a part if at least
30 ms wait". Whether handlers have overrun, and whether a new key is backed, became effects whose answers are events, and the core
then runs again at once.

## What is still in the shell

- The order of syncs, signing and publishing for a decided block, and the gathering of its signatures.
- When to fetch a missing transaction, and from whom. That loop runs beside the driver.
- Which transactions fill a block, and the objections to one. They need the mempool and the broker.
- Which run is on trial, as parts arrive on other goroutines.
- Messages for later heights, the refusal to sign twice (in `bft`, on CometBFT's goroutine), and how votes and transactions travel.

## Figures

| | Before | After the core |
|---|---|---|
| Lines, without tests and `mesh` | 5,915 | 6,601 |
| Fields of `node` | 44 | 12, and 11 that it shares with a ballot |
| Its methods | 80 | under 40 |
| CPU for an empty block on one node, ms | 11.9, 11.1, 10.2, 10.6 | 11.9, 11.0, 10.2, 10.7 |
| Allocations for the same | 2,490 | 2,150 |

The CPU is of four nodes at 50 ms a block for 10 s, with both builds at once, on a machine with ten times more work than cores.

**The aim was fewer lines, and it has 690 more.** Each effect is declared, emitted and performed where there was one call. Votes are converted at
the border, and every exported name has a comment. Against that I found little to delete: two wrappers of the signer became one, so did the
proposal and the decision, and the two engines now share their faults' service.

Negating each of the core's 99 `if` conditions in turn, its own tests caught 94. Two of the rest got tests, and three are in the ledger's
clock, which is tested from the shell.
Seeds 5000 to 6199 passed and found nothing, and the simulation still catches its eleven planted bugs.

## What went wrong

- **A lone validator did not wait for the search for later blocks.** It had "heard from everyone" as it resumed, and the search began only
  afterwards. I carried that order over on purpose, to change nothing. A reader saw that it could sign a second block 1 beside its archive.
  No seed could have, since the simulation has no archive. The search now holds from the start, and a script shows it.
- Traces could not show that nothing had changed. I did not try, because a seed's draws follow every map and goroutine that is made.
  So the evidence is the tests, the seeds and a second reader.
- Four things do differ. One pass of the core has one "now". A key that was backed once stays so for that proposal. A replayed block's
  age is taken when the machine asks. A report's oldest block is looked up each time.
