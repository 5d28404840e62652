# After the set shrank, a validator and a spare could mislead a node or a reader

A model found it by reading, and it was a known issue. Six validators became four. A node that had missed that still took two nodes for enough, while one validator and one spare may lie.
Gateways and commands had the same mistake, since only the admin's file learns of a rotation.

`quorum.LiarsIfShrunk` is the most that may lie under any set up to a size. A node that is behind now wants one more than that, and so does a reader [until it has read the registry](gateway-does-not-learn-that-the-set-shrank.md).
Raising that count alone was not enough: the new spare still has its key, so the two passed as proven validators. That smaller count now goes by the same function, among the validators that the node knows.
One exception is unchanged: an empty node takes the word of a quorum of its first validators.

Ledgers of up to four nodes, or of seven, pay nothing. Five or six validators need three witnesses in place of two, ten need five in place of four, and large sets about half in place of a third.
So `ferry restore` must reach over half of five nodes or more, a command needs so many to read a halted ledger, and a relay's checks ask so many.
It also [halted ledgers that had only crashed](seven-of-ten-validators-stay-halted.md), and one such case is open.

I saw `TestAValidatorAndASpareSupplyNoFalseStateAfterTheSetHasShrunk` and `TestAValidatorAndASpareMisleadNoReaderAfterTheSetHasShrunk` fail without the fix.

## What remains

A set that has grown past any in the node's file, with spares left over, may have more liars than a third of the nodes: seven validators among ten nodes have four. It takes eight nodes or more, or five if the file
knows of under four validators. `TestValidatorsAndSparesSupplyNoFalseStateAfterTheSetHasGrown` shows it, as an expected failure. A reader that has not yet read the registry is in the same place.

I built the count that allows for every size, which is one changed argument. It brings back halts that were mended: `TestASpareThatIsStartedEmptyIsNotWaitedFor`, `TestTwoEmptyNodesCopyTheHistoryBesideFiveSparesThatAreOff` and
`TestAnEmptyValidatorCopiesTheHistoryFromThreeOfTenNodes` never end. In each a node sees four of ten answer and five stay silent, which is just what four liars would show it, so no rule passes those and this one.
The choice is between this and a ledger of four validators that cannot replace a disk while five spares are off.

The count was not kept, though safety otherwise comes first. Readers would need it too, and then four sound validators beside five spares that are off could start no gateway, and take no command, not even the one that
removes a spare. That needs no liar, and the count would still leave such a node open to [retired keys](grown-set-supplies-false-state.md#what-remains).
