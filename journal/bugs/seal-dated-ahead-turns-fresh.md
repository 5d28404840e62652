# A seal that was dated ahead turned fresh

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). The survivor's clock was 55 s ahead, and its refunded calls ran 42 s after they were sealed.

**Cause.** A seal's time was taken as it stood.

**Fix.** A node takes off the greatest lead that it has seen in that peer's seals, and counts none that is still well ahead. It forgets the lead at a restart, so that case is open.

**Test.** `TestASealThatWasDatedAheadDoesNotTurnFresh`.
