# When a gateway leaves a node

## The problem

A gateway found a silent node by a probe each quiet second and a request's wait of 750 ms. With blocks attested at their slots, that is longer than all the rest of a call's excess.

## Options

- **Submit to two nodes and follow both.** No delay, but twice the bytes forwarded between validators, which are the scarce ones. Not built.
- **Rotate submissions over the nodes.** Batches of one session could then overtake each other between validators. Not built.
- **One node, watched through the others.** Every node sends each block's height, and one other node is asked whether it has the latest batches. Chosen.

`go test ./internal/gateway -run NONE -bench Losing -benchtime 1x` takes each of four validators away for 4 s in turn, at 500 calls/s with 1 s blocks. One run each on a busy 32-core AMD EPYC, in ms. The engine changed between the builds too, so compare each with its own first row.

| Fault | 99ee7c5: mean and slowest save, longest silence | Now |
|---|---|---|
| none | 1,535, 2,040, 1,013 | 512, 1,013, 1,003 |
| killed | 2,028, 3,328, 2,288 | 514, 1,030, 1,019 |
| paused | 1,877, 4,304, 2,275 | 540, 2,012, 2,003 |

The silence of 2 s is a slot in which the ledger made no block: in a second run with pauses, no block reached the app more than 15 ms after its own time.

A node that is cut off from the other validators alone is covered by tests on in-memory nodes, and was not measured.
