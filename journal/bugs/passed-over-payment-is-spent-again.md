# What a passed event had paid was spent again

This was a known issue, and then a caveat in the manual. A reviewer, a model, put it back among the bugs.

**Cause.** `ferry.pass_over` took a failing pair out of the replay, which could then end with a lost reservation or payment not yet made again.

**Fix.** The replay goes on without the pair, but [ends only once nothing is missing](../limits-of-a-replay.md#money-that-is-spent-again-after-ferrypass_over) or the event has succeeded.

**Cost.** A step of the schema. While an event is passed over, each stray needs the operator before new work begins.

**Tests.** `TestANewCallCannotSpendWhatAnEventThatIsPassedOverHasPaid` and `TestANewCallCannotSpendALostReservationThatIsPassedOver`.
