# A replay forgot that a call was long

An independent tester, a model, restored a bank whose `reserve` takes only long calls. An executed payment was never credited, since a verdict does
not say whether its call was long, and the replay guessed no.

The replay now asks again as a long call. Putting the fact in the verdict would have changed every block, and not helped with old ones.
`TestAReplayFollowsTheLedgersOrderAndComesBeforeNewCalls` shows it.

A `reserve` that accepts either way, and books differently for a long call, still gets it wrong. `TestAReplayedReserveKnowsThatItsCallWasLong` shows that as an expected failure.
Asking both ways cannot tell which is right when the results are the same. A new bit in the verdict would be misread by the fifth release's `verify`, which checks proofs of those bytes.
