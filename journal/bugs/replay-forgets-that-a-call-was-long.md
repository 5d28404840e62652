# A replay forgot that a call was long

An independent tester, a model, restored a bank whose `reserve` takes only long calls. An executed payment was never credited, since a verdict does
not say whether its call was long, and the replay guessed no.

The replay now asks again as a long call. Putting the fact in the verdict would have changed every block, and not helped with old ones.
`TestAReplayFollowsTheLedgersOrderAndComesBeforeNewCalls` shows it.
