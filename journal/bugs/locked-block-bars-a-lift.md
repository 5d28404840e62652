# A ledger that had stopped within a block could not upgrade offline

A model found it, in four of seven stops of a loaded ledger of the fourth release. The nodes said `block N was begun under them`, and needed each release in turn.

**Cause.** One node's lock barred [the lift](../lifting.md), in case a sibling had run that block under the older rules and then lost its disk. But a lock names a block's transactions, and not its result.

**Fix.** The block is finished under the new rules, once validators that make a quorum say that they have not run it. Any attestation would share a sound signer with them, so there is none.

- A node that has run it takes no part in the lift, and copies the result. If it had stored its own, it is outvoted and says so.
- If over a third have run it, the others copy their result, and the next block lifts.
- A report names the block that its node has agreed to lift. Otherwise the first to run the lift would pass for one with an older result.
- Both results may gather signatures, but a watermark lets a sound node sign only one. So a node that has a decision and no watermark for it still bars the lift. Among seven, two liars could otherwise have it sign both.

| Not built | Why |
|---|---|
| Drop the lock, and decide afresh | CometBFT's log and the last signatures would have to go too, and the block may be decided already. |
| Refuse old data | Stored data of every release must open. |
| Keep every release's rules | That is what lifting replaced. |

Four validators with blocks of 10 ms were stopped under load by signal, half of the times all at once.

| Earlier release | Stops | With a quorum's votes left in a log | Lifted |
|---|---|---|---|
| 0.4.0, under rules 4 | 24 | 13 | 24 |
| 0.6.0, under rules 5 | 24 | 9 | 24 |

No node was outvoted. With blocks of 100 ms, 32 more stops were all lifted.

**Cost.** One field in reports. `TestR17NoNodeLiftsItsLedgerOverALockedBlock` required the refusal, and has given way to the last test below.

**What no fix can reach.** A stop by signal stores every block that the node has run. After a kill or a power cut, over a third may have signed a result that none has stored. With the faulty ones they may have attested it, and peers may have acted on it.
Any other result would then be a fork, and only the older rules compute that one. So the nodes refuse, and the earlier release must run once more.

**Tests.** `TestR17ALedgerThatStoppedWithALockedBlockIsLifted`, `TestR17ABlockThatTooFewHaveRunToAttestIsLiftedByTheOthers` and `TestR17NoNodeLiftsABlockThatOverAThirdHaveRun`.
