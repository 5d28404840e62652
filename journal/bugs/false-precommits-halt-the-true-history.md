# A node that returned with a false history's precommits halted the true one

A model that ran the tests again and again saw `TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther` fail once, at a load near 400 on 32 cores. The three sound validators
stopped at the height just past the false node's last block.

At its start a node takes the votes for its next height from its log, and passes them to its peers. On a false history those are the same validators' votes for a false block, and a vote
does not name its block's parent. Given a quorum's precommits, the sound nodes took that block for decided, and waited for it for ever. The first guess was a quorum's prevotes,
but those, with two precommits, stopped none of three runs.

It is open. Two fixes were built:

| Built | Why it is not kept |
|---|---|
| A starting node takes from its log no other validator's precommit for a block | Its machine still replayed them, and [a ledger that had only crashed stayed halted](replayed-precommits-hold-a-validator.md). |
| The replay leaves them out too | Both cases passed, as did the engine's tests. But a validator that locked only on seeing a quorum's precommits would lose that lock. The first quorum's locks should be enough, but that was only reasoned, and nobody else tested it. |

| Tried on paper | Fails because |
|---|---|
| Drop the votes of a peer that reports another history | The report comes after the votes, and sound nodes pass on those that they hold for later heights. |
| Give the machine no precommit for a block that has no proposal | The round's other precommits may then be too few to end it. |

Read and not seen: a false node that is never stopped also has such precommits in memory, if it got them and not their block just as the others were stopped.

**Cost:** none in speed. The halt remains.

`TestR15ANodeThatReturnsWithFalsePrecommitsStopsNoOther` shows the halt, as an expected failure. With the false precommits withheld, the same nodes go on.
The first failure also logged parts of a block that CometBFT did not expect, which the runs that were looked at did not, so it may differ in some detail.

[Generations](../generations.md) have since ended the halt, and that test is a plain one.
