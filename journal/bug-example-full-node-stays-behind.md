# A full node of the example chain stayed behind on a busy machine

A model that ran the tests again and again saw the Cosmos `TestConformance` fail two runs of nine at a load of 250 on 32 cores. The adapter said for minutes that its node's
last block was 6 to 19 s old, and rightly did not answer.

The chain makes a block every 50 ms, and its validator waits for no full node. A node that is behind gets each block in several exchanges, and each waited 10 ms for
CometBFT to flush the link. So it got blocks about as fast as they were made, and kept whatever lag a stall had given it.

The example's nodes now flush after a fiftieth of the block interval, and 10 ms at most. Side by side at a load of 370, a full node started 10 to 20 blocks behind:

| Flush | Level after |
|---|---|
| 10 ms | 38 s, and not within 40 s |
| 1 ms | 12 s, and 12 s |

**Cost:** more small writes on chains with blocks under 500 ms. An idle pair of nodes at 50 ms took about 12% more CPU, for 9% more blocks.

The test is unchanged. It fails without the fix only on a starved machine, and no test shows the lag by itself.
