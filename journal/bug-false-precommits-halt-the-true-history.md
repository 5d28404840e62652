# A node that returns with a false history's precommits halts the true one

This is open. A model that ran the tests again and again saw `TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther` fail once, at a load near 400 on 32 cores. The three sound validators
stopped at the height just past the false node's last block, and CometBFT logged parts of a block that it did not expect.

At its start a node takes the votes for its next height from its log, and passes them to its peers. On a false history those are the same validators' votes for a false block, and a vote
does not name its block's parent. If they are a quorum's precommits, the sound nodes take that block for decided, and wait for it for ever. This is from reading, and from these runs in one process:

| The false node's log has, for its next height | The true history passed that height |
|---|---|
| No votes | 3 runs of 3 |
| A quorum's prevotes, and two precommits | 3 of 3 |
| The others' precommits, while it was kept from the proposal and the decision | 1 of 6 |

Those runs did not log the unexpected parts, so the first failure may differ in some detail.

No fix was tried. Dropping the votes of a peer that has shown another history is not enough, since sound nodes pass on the votes that they hold for later heights.
No test shows it for certain. Wiping a node that ran a false history before it starts again avoids it.

**Cost:** nothing, since nothing was changed.
