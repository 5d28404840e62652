# Seven of ten validators ran, and the ledger stayed halted

An independent tester, a model, found it with real processes and nothing but crashes. Three validators missed more than the others' logs held. Three of the others died, and the first three returned.
Four had the state, and a node that is behind had come to [want five](shrunk-set-leaves-a-spare-uncounted.md). Most larger sets were in the same place.

Two quorums of ten share only four validators, so a ledger that must resume with any quorum can ask for no more. A node that is in touch with a quorum of the validators that it knows now takes so many of them,
if no node contradicts them. With fewer in touch the ledger could not go on anyway, so the higher count stays.

No rule keeps both. Four that give a state, three that are behind and three that are silent are also what a set that has shrunk to seven shows, if two validators and two spares lie. That takes over a third of the retired keys,
three sound nodes that all missed the rotation, and none in reach that has it. It is a case of [retired keys](grown-set-supplies-false-state.md), and is the cost. Sets of under ten are unchanged, and it costs no speed.

I saw `TestAnyQuorumOfValidatorsCatchesUp` fail without the fix. The tester's case now resumes.

## What remains

Six validators became four, and the two new spares were switched off. A validator that had missed that returned as another died. It wants three witnesses, two answer, and the ledger is halted until a spare or the dead one starts.
It sees just what a lying validator and spare would show it. A peer's attestation proves the rotation, but not the state, so I built no fix: the choice is between this halt and a false state.
`TestAValidatorThatMissedAShrinkingCatchesUpWhileTheSparesAreOff` shows it, as an expected failure.

Under rules 2 no node proves its seat, so ten validators still need five there. That was only read.
