# Three nodes could supply a false state if the set grew unknown to the network file

It was a known limit. An empty node whose file knew of four validators among ten nodes took a state from three, so that spares which never ran could not shut it out.
If all ten had since been seated, three might lie, and they needed no key. Reading that, a model found a wider way in. An empty node knows only the first validators, whatever its
file says, and with seven nodes or more it took a state from two that proved keys of those, however long ago they were retired.

A copy now needs over a third of all the nodes. Two cases need fewer:

- Peers that say that they are empty are left out of the count. Each is a spare or counts as faulty, so a third of the rest is still more than may lie. The count never falls below the old one.
- [Proven validators](absent-spares-keep-ledger-halted.md) still serve while no answer names others. An empty node needs a whole quorum of them.

The cost falls on ledgers whose spares are off. With six or more off beside four validators, after a rotation, a validator that is behind waits until one spare is started. With three off, a
validator that has lost its disk needs all of the other three.

`TestThreeOfTenValidatorsSupplyNoFalseState` shows the fix, and `TestASpareThatIsStartedEmptyIsNotWaitedFor` the way out. The tests' single attempt had left out the second try with fewer
witnesses, and now makes it.

## What remains

Retired keys can still mislead a node that missed their rotation, while too few sound nodes are in its reach: a quorum of them if it is empty, and over a third if not. That node sees byte for byte
what it would see if there had been no rotation and the silent nodes were spares that are off. There it must go on, or three sound validators of four stay halted. Without the second case above,
`TestThreeValidatorsOfFourGoOnWithoutTheirSpares` is that halt. Nothing that the node holds is newer than the keys, so no rule serves both. `TestRetiredKeysSupplyNoFalseState` shows it, as an expected failure.

Giving up that way out would not end it either. Whoever has the retired keys of enough nodes for any count, or of all that the node lists, can show it a whole ledger at work in which no rotation came. What was weighed:

| Option | Why not |
|---|---|
| Ask another ledger for the handover, as the search for later blocks does | The node is cut off, so the peers are silent too. To wait for one halts a sound ledger beside its dead peer, against P5. |
| Let a root expire | An empty node has only the first root, so none could join a ledger that is older than that without a new network file. |
| Refuse keys that the file shows to be retired | Only the admin's file learns of rotations. |
| Have nodes erase retired keys | Key directories may be read-only, and a node that lies keeps its keys anyway. |

The digests of archived spans [follow the same rule](three-of-ten-vouch-for-a-false-span.md).
