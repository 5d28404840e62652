# A network that is short of CPU

## The problem

Offered several times what its CPU carried, a network fell to a small part of its rate, and [stayed there for minutes](bugs/starved-network-does-not-catch-up.md).

Eight CometBFT ledgers show it on two cores, which carried about 3,700 calls a second. Offered 25,000, they settled 185 a second for 15 s, and then 1,787. The scenarios `cpu-flood` and
`cpu-halved` are that network. Traces of each gateway's queue, and of each height's rounds, showed what fed on itself.

## What fed on itself

These are single runs on a machine whose load average was 100 to 400. Trust the counts, and not the rates.

| Loop | Evidence | Bound | What that alone gave |
|---|---|---|---|
| Quick handlers were taken for slow ones. Their block was cut again, and then ran a few calls. | A hub spent 15 s and more at each of two heights. 24 blocks were refused in one run, and calls were undecided 45 s after the flood, with half of the CPU idle. | Time off the core does not count if the kernel took the core, unless the run before waited too, nor while goroutines wait to run. | 0 or 1 refused blocks in a run, and everything drained. |
| Apps resent what the gateway still held. The ledger ran both, or the gateway refused one and the app had to withdraw the key. | 344,000 resends for 127,000 saved calls, and 3.52 steps a call where 3 do. | A resend waits for its call's answer. | 3.1 to 3.2 steps a call. |
| A slow proposer was given up, and its block was cut, sent and run for nothing. After two such rounds it was passed over at every turn. | 4 of 18 heights lost a round. | A node that has just held its own prevote waits that much longer, and ignores silence. | None of 22, after the first slow block. |
| Blocks stayed large. The budget's least was 2,048 steps, and one quick block ended it. | Blocks of 3 to 4 s, and one of 49,738 steps. | The least is 512, and a block raises it threefold at most. | With the next, blocks of about 2 s. |
| The gateway needed three slow blocks to see an overload. | 9 to 12 s, and up to 34,000 calls held by one gateway. | A block that states a low speed limits at once a queue that no outage could have left. | 3 to 5 s, and under 8,000. |

## What failed, and what I guessed wrong

- I took the collapse for a matter of admission. Its lasting part was the stopwatch. Go preempts a goroutine whose thread has lost its core, and the thread then looks asleep, like that of a handler which waits.
- Excusing every run that the kernel had interrupted let sleeping handlers through. A sleep wakes another thread, which often takes the sleeper's core.
- Scaling the signed window by how long its batches waited halved the rate of a ledger whose blocks take 3 s whatever they hold. The host's budget already does that job, by working time, so I took it out.
- A limit that follows the pace chokes such a ledger too, a little more with each block. Signed calls now count as waiting only if the ledger says that it was busy.
- A slow start for the signed window was not built. It would shorten the onset, but cost every burst on a sound network three or four blocks.

## A flood that piled up at the hub

With those bounds the flood still left 100,000 calls open, and the network was not back to normal 10 s after it. I took that for waste, and it was none: over the whole run the cores did nearly as much as at
their capacity. A trace of each gateway showed calls that were saved and could not finish. The kernel gives a hub's node the same share as a member's, so the hub answered each member 100 calls a second while that saved 400 for it.
Its blocks took up to 8 s, so it first stated a backlog after 15 s. The queue then grew too slowly to look like an overload, and was limited after 27 s, at 10,000 calls from each member.

| Change | What that alone gave, in single runs |
|---|---|
| An overloaded gateway gives half of its limit to calls whose peer is 10 s behind, while it refuses others. This adds no refusal, so it needs no statement and cannot hurt an outage. | With the next, the excess on the way to the destination fell from 5 to 12 s to under 3 s, and the network recovered in time. |
| A limit that came from one block's speed follows the measured pace at once. | Before, the hub's gateway kept 9,603 for 30 s, while it saved 200 calls a block. |
| A stream's calls are decoded into memory that is lent, and a payload is copied only if it is admitted. | Decoding fell from 3.9% of both cores to 1.4%. |
| A flood's refusals share a response every 100 ms. | Not measured alone. Writing to apps had taken 2.7%. With the last, gateways' part of the CPU fell from 18% to 16%, while they read more of the flood. |
| Signed calls count as waiting only if the last block was busy, and an overdue ledger may still have a batch's worth waiting. | This is for crowded machines, where a limit choked any ledger that was over 2 s late. In the model, at 3 s, refusals fell from 2,193 of 6,000 to none. |

| Tried and left out | Result |
|---|---|
| Blocks with a quarter of the time budget | It recovered in time, since nodes then sleep. But a ledger with cores of its own would idle for most of each interval. |
| A tolerated queue of half the length | No gain, and one run never drained. |
| More threads for a starved gateway | No gain. |
| A [window that stops growing](../experiments/overload) when the node is slow to accept batches | The onset left 70,000 calls open against 115,000 in one pair of runs, and as many in another. It would cost a burst on a sound network up to seven blocks. |
| Counting calls that the own ledger refuses as growth of their peer's queue | It did not find the overload in the model. |
| Leaving expired calls out of a peer's pace | On a starved `back-office` it executed 178,000 calls against 110,000, and then 116,000 against 128,000. |

A gateway whose own ledger is 3 s late still signs only about 1,000 calls in that time.

### Figures

Each run had four networks at once on a machine of 32 cores, each on its own cores and with a new seed. Rates are outcomes a second. The capacity is the best window of `cpu-capacity`.

| | First run | Second | Third |
|---|---|---|---|
| The machine waited for its host, s | 135 | 65 | 36 |
| Capacity | 4,062 | 4,338 | 3,847 |
| `cpu-flood` before these changes, from 9 to 78 s | 1,790 | 2,708 | 2,606 |
| After them | 2,255 | 3,595 | 3,506 |
| That as a share of the capacity | 56% | 83% | 91% |
| Back to normal after the flood, s | 10, but 495 more were refused | 8 | 9 |
| `cpu-halved`, in its last 30 s on two cores | 2,611 | 3,629 | 3,803 |
| That as a share of the capacity | 64% | 84% | 99% |
| Back to normal, s | 6 | 1 | 7 |

Normal means that most calls are on their floor again. Before the changes no flood was back to normal when its run ended, 17 s later. The first run misses the aim of 80%. Its capacity's windows ranged from 2,166 to 4,062, so its cores were not steady.
The flood's own window is no fair measure, since calls of the onset end in it.

## Workers on a starved ledger

`back-office` on two cores is offered about twice what they carry, with timeouts of 10 s. Up to seven eighths of its saved calls ran out of time. The queue was in the hub's inboxes, where calls waited for the blocks that took their votes.
The hub sets such calls aside unless the worker is swamped, and this worker was idle, so sources saw no queue.

I first gave votes room beside the block's budget, and the one run was worse. Now a gateway also calls a worker swamped while its ledger is strained and the worker answers within 1.5 s. A slow worker must not count,
or a limit would choke it. In four pairs of runs on a busy machine, executed calls rose from 76,000, 68,000, 31,000 and 46,000 to 120,000, 141,000, 56,000 and 116,000. The first two were before that condition.

**Still open:** half to three quarters of the saved calls still run out of time, most of them while one pair adds 5,000 calls a second. A queue of 5 s and two slow blocks pass before a limit, and that is all of a timeout of 10 s.

## The roofline

A refusal costs the gateway 5 to 7 µs for a call of 1.4 KB. Over four fifths of that is TLS, HTTP/2 and protobuf, before Ferry sees the call. A call that is carried costs about 500 µs. So at ten times the capacity,
refusals take a tenth of the CPU, and 90% is the most that can be settled while apps send every call. An app that waits for the refusal's time to retry costs nothing.
