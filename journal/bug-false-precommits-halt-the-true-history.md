# A node that returned with a false history's precommits halted the true one

A model that ran the tests again and again saw `TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther` fail once, at a load near 400 on 32 cores. The three sound validators
stopped at the height just past the false node's last block.

At its start a node took the votes for its next height from its log, and passed them to its peers. On a false history those are the same validators' votes for a false block, and a vote
does not name its block's parent. Given a quorum's precommits, the sound nodes took that block for decided, and waited for it for ever. The first guess was a quorum's prevotes,
but those, with two precommits, stopped none of three runs.

A node now takes from its log no other validator's precommit for a block. Its own machine still replays them, and a decision that it reaches goes out with the block, whose parent its peers check.
The protocol already allows for a log that has lost them. Prevotes are still passed on, since a lock may rest on those of a validator that has gone.

| Tried on paper | Fails because |
|---|---|
| Drop the votes of a peer that reports another history | The report comes after the votes, and sound nodes pass on those that they hold for later heights. |
| Give the machine no precommit for a block that has no proposal | The round's other precommits may then be too few to end it. |

Read and not seen: a false node that is never stopped still has such precommits in memory, if it got them and not their block just as the others were stopped.

**Cost:** after every validator has restarted, a block that a quorum had precommitted and nobody had stored may take another round.

`TestR15ANodeThatReturnsWithFalsePrecommitsStopsNoOther` was seen to fail without the fix, in ten runs of ten. The first failure also logged parts of a block that CometBFT did not expect, which
the runs that were looked at did not, so it may differ in some detail.
