# A Cosmos chain's renewal voided the fingerprint that a newcomer was sent

An independent tester, a model, found it. `member join` refused the network's fingerprint, though no member or validator had changed.

**Cause.** A fingerprint covers each trust root, and a Cosmos chain renews its root by itself.

**Fix.** `join`, `fetch` and `approve` also [try the roots that the node showed before](../cosmos-fingerprint.md). That costs a node one small file, written once for each renewal. A node of the fifth release has none to give.
The printed fingerprint still changes, which stays a known issue: one that left the expiry out would let a node renew an unbonded set.

**Tests.** `TestANewcomerJoinsWithAFingerprintFromBeforeARenewal` on real processes, and `TestOnlyARootThatWillBeRenewedInTimeStandsForThePresentOne`.
