# A relay alone did not always carry old calls

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). With the two ledgers' nodes cut apart, old calls waited if the relay reached two nodes of four, if it or the source ran release 3cac4e4d, or if a clock was 45 s off.

**Cause.** The relay could not bring enough fresh signatures.

**Fix.** Without spares, over a third of the nodes are now enough. **The rest is open.** An older program has no such word to give, and its manual already has nodes reach each other. A nonce would do without clocks, and is not built.

**Tests.** `TestASourceNeedsNoMoreNodesThanItsValidatorsQuorum` shows the fix. `TestARelayAloneCarriesTheCallsOfASourceWithAWrongClock` shows what is left.
