# Why a restarted validator took up to a minute to vote

## The problem

On [75 hosts](where-the-time-goes.md), half of the restarted validators voted within 2.8 s, a tenth took over 8 s, and the last 29 s. On one machine none took over 3.4 s.
The last one's log shows it copying its siblings' blocks in about a second, then running no more than three blocks in three seconds, and so falling behind again, four times.

Before it signs a block, a node gives each source of that block's calls [a second to show a settlement](dismissals.md#a-call-waits-for-its-own-source), unless it has had a fresh seal from there.
A node that is behind takes no deliveries, so it has no seals. Each block then named a few new sources, and each question cost three round trips, while the ledger made three more blocks.
The bench's imitated sites put no distance on those questions, which is why one machine never showed it.

## Options

| Option | Verdict |
|---|---|
| Ask every peer at the start | That is a thousand handshakes for a hub's node, when it can least afford them. |
| Take a decided block's seals as the word | The node would have to verify them before the run, and an inbox has none. |
| Ask nothing about a block that is decided | Unsafe. A quorum that was paused wakes with such a block, and that is the case which the question is for. |
| Ask nothing while any later attestation is in hand | It may be of another history. |
| **Ask nothing about a block whose own attestation is in hand** | Chosen. A quorum has asked and signed, so one more signature confirms nothing. |

The attestation must have the block's height and time. Its commitment is known only after the run, and the node signs nothing if that differs. A dismissal still stops the node.

## The result

`scenarios/hub-rejoin.toml` restarts two of a hub's validators in turn, while 40 members on three continents call it. It ran under `experiments/members/distant.py`, which delays packets, on four busy cores.
Each figure is the slower of a trial's two restarts, in seconds.

| Build | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `9000d3d1` | 6.1 | 3.1 | 7.6 | |
| No question about an attested block | 1.3 | **15.6**, and 0.9 when run again | 1.4 | |
| And the node asks for that attestation | 0.9 | 3.0, of which 2.2 passed before its store was open | 0.8 | 0.8 |

The logs of the 15.6 s were lost, so its cause is from reading the code. A node that is one block behind gets the decision before the attestation exists, and nothing sent it that afterwards.
So it waited for the source, fell three blocks behind, ran two quickly, and met the last in the same way. It now asks its siblings as soon as one reports the block.

The floor is about 0.7 s: the start, and two blocks at which a node that may have forgotten its votes signs nothing.
