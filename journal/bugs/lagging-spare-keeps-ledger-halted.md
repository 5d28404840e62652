# A spare that was behind kept three validators of four halted

An independent tester, a model, found it with real processes. A validator and a spare missed a rotation, or so many blocks that they needed a state. A second
validator died, and both came back. Neither could catch up until the spare was stopped. One spare was enough, even one that had never run. In the same way
a new node never got the history while spares were off and one peer had one block damaged.

The [smaller count for absent spares](absent-spares-keep-ledger-halted.md) applied only while too few nodes answered. A node that answered and had nothing to give
switched it off, and its older root passed for dissent.

The number of answers no longer matters, and a peer that is no further than this node is left out. Of two that are behind, the further goes first, and is then
a witness for the other. Leaving out every such peer would be wrong: a node that has copied a rotation still has the seats from before it, and would believe keys that it
knows to be retired. So peers that have that rotation too must still agree.

It costs one more round of questions and one more attempt after a failed one. It also costs some safety: a sound node that has itself missed a rotation no longer stops holders of
the retired keys from supplying a false state. From the node's side that case is the same as the honest one. A sound node that has the rotation still stops them.

`TestASpareThatIsBehindKeepsNoValidatorFromCatchingUp` and `TestOneDamagedCopyKeepsNoNodeFromTheHistoryWhileSparesAreOff` show it, and I saw both fail without the fix.
I saw `TestRetiredKeysAreNotBelievedBesideASoundNodeThatKnowsOfTheRotation` fail with the exception taken out.
