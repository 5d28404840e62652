# Refusing early, wherever the shortage is

The gateway now goes by [stated backlogs](stated-backlogs.md).

## The problem

In `growth.toml` saved calls waited up to 99 s while 11% were refused, and in `wide-comet.toml` up to 70 s. Two mechanisms should
have prevented that, and each had a blind spot.

- The gateway's [throttle](overload.md) saw only its own ledger's working time. It missed a shortage at relays or a destination,
  and a block that a neighbour slowed looked like an overload.
- The broker [holds each late pair](fan-in.md) to its pace, but to one call at least, and only after surveys of 64 receipts.
  With 600,000 pairs that each have under one call open, that holds nothing back.

## The design

One rule at the gateway, in `internal/gateway/submit/flow.go`, for the calls that wait for their block and for those on their way to
each peer. A flow that grows *while late calls leave it* is limited to its recent pace times its usual time plus 2.5 s.
[The manual](../docs/internals/admission.md) has the rest. It changes no block, so it works under rules 2, and its refusals take no step.

| Option | Why not, or what it gave |
|---|---|
| A limit for each route in the broker | Not built. It needs rules 3, and each refusal is still carried, voted on and stored. |
| Refuse by the age of the oldest open call | Not built. A stall and a partition look the same. |
| Lower the rate by the outcomes' ages | Not built. A rate with seconds of delay in its loop should swing, while a count of open calls clocks itself. |
| Let out a block's calls at its first outcome | The first version. A model at ten times its capacity got a sample every 10 s, and calls 207 s late. Counting outcomes gave 63 s. |
| Always let out the calls that a later one has passed | Keeps a stalled pair from counting against others, and is in use until a limit is set. Under a limit it hid the queue in the peer's inboxes. Counting those calls took `thin`, below, from 3.0 to 2.0 s at the median. |
| Keep calls unsigned while the ledger is overdue, and refuse them once it proves overloaded | In use. In a model with blocks of 3 s at three times its capacity, the longest wait fell from 15 to 9 s. |
| Set a limit as soon as a late flow grows | Refused 1,015 calls of the burst in `small-blocks.toml`. Waiting until the queue is 3 s longer than tolerated refuses none. |
| A limit that at most halves with each block | Gained nothing in a model of a brief stall, where calls are refused only while the queue is long anyway. It took the 9 s above to 11. |

## Figures

Excess of saved calls, in seconds. The control is `432792b`. These ran on three to six cores of a machine whose load average was
between 60 and 400, so only large differences count, except on simulated ledgers whose blocks are the limit. Each is one run, and
the builds differ a little as the design moved. On CometBFT the load generator had a core of its own.

| Scenario | | Lasting: p50, p99, max | Settled a second | At the onset: p99, max |
|---|---|---|---|---|
| `thin`: 8 simulated sources, 40,000 pairs, twice what the hub's blocks hold | before | 13.0, 38.0, 44.0 | 2,000 | 34, 55 |
| | after | 2.0, 5.0, 11.0 | 2,000 | 11, 17 |
| `fan-in.toml`, where the broker acts first | before | 2.0, 3.0, 4.0 | 19,954 | 10, 17 |
| | after | 2.0, 3.0, 4.0 | 19,954 | 10, 17 |
| `consortium-steps` on 8 ledgers, from 30,000 to 70,000 a second | before | 4.8, 15.3, 19.2 | 49,400 | 17, 18 |
| | after | 2.1, 7.4, 9.2 | 51,200 | 16, 17 |
| The same, from 50,000 to 100,000 | before | 8.1, 18.9, 24.1 | 28,600 | 21, 24 |
| | after | 3.0, 7.4, 10.3 | 58,100 | 13, 15 |
| | after, the final build, on a slower machine that settled 33,900 of the 50,000 | 4.2, 12.6, 15.4 | 35,200 | 12, 15 |
| 30 CometBFT ledgers on three cores, from 2,000 to 22,000 | before | 16.1, 30.1, 42.1 | 8,400 | 28, 42 |
| | after | 4.2, 14.1, 22.8 | 10,800 | 26, 36 |
| A CometBFT hub with slow handlers, offered 3.5 times what it runs | before | 42.0, 70.0, 80.0 | 2,300 | 69, 86 |
| | after | 4.0, 15.0, 41.0 | 2,400 | 23, 52 |

Other runs of the last three were far worse while the machine was busier: up to a median of 35 s in one whose load generator was
itself up to 34 s late. The control's 28,600 may owe something to the same cause, since its generator was up to 5 s late.

On 30 hosts, with an earlier version and no control beside it, `consortium-steps` offered 800,000 a second settled 509,000. Its
calls were 3.6 s late at the median, 14.7 s at p99 and 22 s at most, from 8 s after the step. A step from 100,000 to 400,000 in 5 s
refused 169,000 calls, while others were up to 12 s late.

Eight CometBFT ledgers at 10,000 calls a second set no limit at all through a hot pair's two stalls, dead and paused relays, a
partition of 80 s, a dead validator and a ledger paused for 6 s. A call on a stream cost the gateway 3.5, 4.0 and 4.0 µs, against
4.4, 3.9 and 4.3 in turn with it.

## What I got wrong

- I spared a service whose *admitted* calls were few. A lone flood became quiet by being refused, so a long queue drained at a
  quarter of its pace. Offered calls now count.
- A limit of the pace times 3.5 s starved a ledger whose blocks were 3 s apart, since a call waits through one and runs in the
  next. The model saved 6,656 calls, and 8,851 once the spacing of blocks counted.
- One prompt block ended a delay at first. A starved ledger's blocks are uneven, and one went 7 s longer without a limit for it.
- The usual time rose with a slow overload, and a tenth too much load settled at 10 s late. It now rises only while the queue does not.
- I kept the throttle's least limit of 1,024 calls for a while, and dropped the test's case that it failed. A ledger that saves three
  calls a block would have queued for minutes. A review caught that, and both flows now go down to eight.
- My first wide run measured the load generator, which was starved with the network and sent 10 s late.

## Still open

- **The onset.** A pause and an overload are alike until a second late block has passed, which takes 4 to 8 s. A step to k times
  the capacity makes calls about k - 1 times that late, and a saved call cannot be taken back. Only refusing during short outages,
  or a word from the destination, could do better.
- Two of four runs of `short-storm.toml` refused calls as overloaded, 302 and 175 of 14,861, and one run of the control none. I did not
  catch one in a trace. The likely cause is its four seconds in which a ledger drops three batches in ten.
- A destination serves its pairs in turn, so a busy pair's calls wait several times the mean.
- The gateway did not get shorter. The throttle's 100 lines became about 400, and the split into packages cost more than it deleted.
