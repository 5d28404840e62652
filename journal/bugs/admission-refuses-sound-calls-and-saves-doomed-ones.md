# Admission refused sound calls, and saved doomed ones

Independent testers, all models, found both: `payment-run` had up to 6,967 calls refused that would have ended in time, and a flood among 300 members expired 50,000 saved payments.

**Cause.** A gateway had to refuse or save each call at once, from a guess at a pace. And calls with long timeouts could fill a route in front of those with short ones.

**Fix.** A call [waits unsaved](../waiting-unsaved.md) until it would end in time, and long timeouts give way to short ones for a while.

**Tests.** `TestNoCallIsRefusedThatWouldEndInTimeR8` and `TestFewCallsAreSavedThatThenExpireR8`. Both fail with the admission of 0.6.0 and of 0.7.0.
