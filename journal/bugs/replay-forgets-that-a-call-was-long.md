# A replay forgot that a call was long

An independent tester, a model, restored a bank whose `reserve` takes only long calls. An executed payment was never credited, since a verdict does
not say whether its call was long, and the replay guessed no.

The replay now asks again as a long call. Putting the fact in the verdict would have changed every block, and not helped with old ones.
`TestAReplayFollowsTheLedgersOrderAndComesBeforeNewCalls` shows it.

A `reserve` that accepts either way, and books differently for a long call, still got it wrong. Asking both ways cannot tell which is right when the results are the same.
A new bit in the verdict would be misread by the fifth release's `verify`, which checks proofs of those bytes. Deferring every long call would take its outcome out of order.

Under rules 6 a block therefore lists its long calls in a notice, which is in no proof, and `Verdicts` passes that on. The fifth release hashes that notice and otherwise ignores it. It costs 4 bytes in each block that executes a worker's call, and one to three for each long call.
An older block has no such list, and the replay must still guess. It now says so, as a problem of the kind `guess`.

`TestAReplayedReserveKnowsThatItsCallWasLong` shows the first, and `TestTheReleasedSchemaIsMendedWithWorkInEveryQueue` the second.
