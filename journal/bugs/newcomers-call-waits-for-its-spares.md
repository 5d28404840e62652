# A newcomer's call waited for its spares

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). A member that had joined later had four validators and a spare. With the spare and one validator down, it saved a call while the destination restarted. The call was not delivered.

**Cause.** A node counted a peer's validators in its own network file, which lacks a newcomer's and follows no peer's rotations. So it wanted the word of four nodes of five.

**Fix.** It counts those in the trust root of the route, both when it asks and when a relay brings the word.

**Tests.** `TestASourceNeedsNoMoreNodesThanItsValidatorsQuorum` and `TestBothWaysToASourcesWordGoByItsRoutesRoot`.
