# A vote that the store could not vouch for ended its worker's stream

**Found by** an independent tester, a model.

**How it showed.** While the bucket was down, forty calls with no documents waited 68 s and more, and were offered 1,200 times.

**Cause.** The gateway refused the vote's whole request. That ends the stream, and the next stream began with the same vote.

**Fix.** The gateway keeps such a vote and tries it again, and passes on the others. Only after ten seconds does it end the stream, since the next gateway's store may be sound. The forty calls now take under 3 s each.

**Test.** `TestAVoteThatTheStoreCannotVouchForHoldsOnlyItsPair`.
