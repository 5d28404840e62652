# Three validators of four stayed halted for want of their spares

An independent tester, a model, found it with real processes. With three spares off, one validator missed 30 blocks, and a second died. The first came
back, and could not catch up: two nodes answered, and three had to.

A copy needs over a third of the nodes, since a node that is behind cannot know who the validators now are.

That number stays. When fewer answer, and all of them name the validators that this node knows, it now also takes the word of over a third of those
validators, each of which has proved its key on the link for consensus. To misuse that takes a lying validator, a lying spare, retired keys, and every
sound node out of reach. The same four could already feed a node false decisions on that link.

It needs rules 3, for the proofs. A node that also missed a rotation still waits for a third node: two liars with no keys at all could otherwise
invent a set. `TestThreeValidatorsOfFourGoOnWithoutTheirSpares` and `TestTwoProvenValidatorsServeWhileNobodyKnowsOfOthers` show it.
`TestAValidatorThatMissedARotationCatchesUpWithoutTheSpares` shows what remains, as an expected failure.
