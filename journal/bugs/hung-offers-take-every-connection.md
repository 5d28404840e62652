# Offers that hung took every connection of the webhook connector

An independent tester, a model, had a service hang on the offers of 100 pairs. Long after each had timed out once, a sound pair still waited 8 to 24 s or stalled, and neither `doctor` nor the log said why.

**Cause.** A request outlives its call, but it gave back its place in the ration when the call ended, and its failure was never noted. So its pair counted as sound. A request that waited for its pair's turn also held a place.

**Fix.** A request takes its pair's turn first, and then holds a place until it ends. The pair keeps the result for its next request of that kind. The endpoint's own count of requests is gone.

**Test.** `TestOffersThatHangBeyondTheirCallsShareHalfOfTheConnectionsAndAreReported`.
