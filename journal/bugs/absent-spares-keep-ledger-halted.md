# Three validators of four stayed halted for want of their spares

An independent tester, a model, found it with real processes. With three spares off, one validator missed 30 blocks, and a second died. The first came
back, and could not catch up: two nodes answered, and three had to.

A copy needs over a third of the nodes, since a node that is behind cannot know who the validators now are.

That number stays. When it is not met, and all nodes that are further name the validators that this node knows, it now also takes the word of over a third of those
validators, each of which has proved its key on the link for consensus. To misuse that takes a lying validator, a lying spare, retired keys, and every
sound node out of reach. The same four could already feed a node false decisions on that link.

It needs rules 3, for the proofs. `TestThreeValidatorsOfFourGoOnWithoutTheirSpares` and `TestTwoProvenValidatorsServeWhileNobodyKnowsOfOthers` show it.

## After a missed rotation

A node that had also missed a rotation still waited for a third node, since the keys that its peers proved were retired. But that refusal stopped only sound peers: liars with those keys could say that
there had been no rotation. What does protect it is a sound node that contradicts them. So it now goes on if over a third of the validators that it knows have proved their keys, and **every** node
that is further names the same later validators and confirms the same data. A false state still takes those keys and every sound node out of reach [or behind](lagging-spare-keeps-ledger-halted.md). Validators that have deleted their retired keys cannot prove them, and a spare must then be started.

`TestAValidatorThatMissedARotationCatchesUpWithoutTheSpares` fails without the change, and `TestHoldersOfRetiredKeysAreNotBelievedAgainstOneSoundNode` guards the rest.
