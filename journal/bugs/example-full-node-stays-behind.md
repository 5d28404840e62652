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

## A part that was never sent again

The same test later hung once at a load of about 170, with the full node stopped at height 8 for ten minutes. Its consensus log shows the block's only
part arriving 40 µs before the vote, so it was dropped as unexpected. The node then waited for it in the commit step, and the validator never sent it again.
The likely cause is in CometBFT: a sender marks a part as held after sending it, which can undo the peer's request that came in between.
The node had no second peer to get it from. The adapter rightly did not answer.

The example's nodes now forget what they sent to a node that waits in the commit step of one height at two looks, 2 s apart. A second link would only have made
it rarer. `TestAFullNodeGetsABlockThatItsValidatorWronglyThinksItHas` sets the false mark itself. It hung three times of three without the fix, and passed ten of ten with it.

Repeating the conformance test also showed a dial that logged after its node had stopped, which panics in a test that has ended. A stopped node now logs nothing.
