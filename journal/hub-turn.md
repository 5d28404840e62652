# A hub's turn, apart from its copy

## The problem

At full size a hub's turn took 49 to 78 ms a MB, of which the copy was about half, while its hosts were 40% idle. See [where the time goes](where-the-time-goes.md).
With a wide bucket, one calm machine does not show that: `full-hub` carries 40 MB/s there with a p99.9 of 0.94 s. `experiments/turn/slow_hub.py` does. It stops each validator for a share of every 4 to 20 ms, as a busy hypervisor would.

## What held it up

1. **A node had two threads.** `ferry up` and the bench divide a machine's cores among its nodes, with at least two each. A hub's validator needs 0.85 calm cores for 40 MB/s, and 60% stolen leaves it 0.8.
2. **Nothing was run in the first half of each copy,** since parts began half of the wait before the cut. They also ended when the attestation was due, however late that was.
3. **The block after an absent proposer had no parts at all.** With two slow nodes that is two blocks of seven.

A node now has a thread for each fifth of a core that it uses, and a launcher allows it eight. After a heavy block the parts begin at once, and they come from whoever will propose.
