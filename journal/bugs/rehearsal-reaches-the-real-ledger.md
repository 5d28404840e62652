# A rehearsal could reach the real ledger

Testers, all models, showed three cases on running programs. With the real bucket left in its files, a rehearsal halted the real ledger's next cold start, and a real restore took its history, so that a peer executed its test calls. From a node's data, it marked the real bucket as left. That it could stop the ledger through a peer, or take a key in the HSM, was known.

**Cause.** Nothing but the command knew that it was a rehearsal.

**Fix.** Its [generation says so](../rehearsals.md), and each way out heeds that.

**Cost.** A rehearsal carries no call to any peer, and makes no checkpoint. Release 0.7.0 cannot run one that this release has begun. A node with no block opens its gate only when it first signs.

**Tests.** `TestARehearsalLeavesTheArchiveAndThePeersAlone`, `TestNoRealNodeFollowsARehearsal` and `TestARehearsalTakesNoKeyFromTheRealSigner`.
