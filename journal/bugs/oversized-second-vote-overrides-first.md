# A second vote with an oversized result overrode the first

An independent tester, a model, accepted a call with an empty result, and then again in the same round with 300 KB. The second vote was not void, and the
call was rolled back as failed.

A gateway sends an oversized result as an empty one with a flag, and the broker compared only the answer and the result. A review, by a model, found the
reverse too: an oversized first vote was not kept as a vote, so a different second one was reported as counted.

Under rules 4 the oversized vote is stored as an answer of its own, and compared like any other. It costs nothing. `TestW1TheFirstVoteStandsWhicheverIsOversized`
fails without it.
