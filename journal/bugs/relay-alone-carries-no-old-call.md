# A relay alone did not always carry old calls

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). With the two ledgers' nodes cut apart, old calls waited if the relay reached two nodes of four, if it or the source ran release 3cac4e4d, or if a clock was 45 s off.

**Cause.** The relay could not bring enough fresh signatures.

**Fix.** Without spares, over a third of the nodes are now enough. A node that finds their words too old by its clock answers with a random challenge, and the relay has the source's nodes sign that.
Such a word is dated by when the node drew the challenge, so no two clocks are compared.

No fix exists for a relay that reaches fewer nodes: all of those may be faulty, and may deny a settlement that has refunded the call. A relay or source of 0.7.0 signs no challenge.

**Cost.** While clocks differ, each of the destination's nodes costs the relay a handshake with each of the source's, about twice a minute.

**Tests.** `TestASourceNeedsNoMoreNodesThanItsValidatorsQuorum`, `TestARelayHasEachNodesChallengeAnsweredOnce` and `TestARelayAloneCarriesTheCallsOfASourceWithAWrongClock`.
The last used to ask that a word which is dated a minute ago should count, and that would have let a relay replay any old word. No test sets the clocks of real processes apart.
