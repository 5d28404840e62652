# A relay could talk a peer back to a retired encryption key

The [audit](../audit.md) suspected it, and an independent tester, a model, showed it. After two rotations, a relay gave the peer the last key,
then the first rotation alone, then the middle key. A rotation voided the number of any key that its new validators had not attested, even
if their successors had, and the next call was encrypted to a deleted secret.

Keeping the number of every key that came through rotations would be wrong: a thief can attest rotations of its own, and the highest number.
So from rules 4 the state keeps the hashes of the roots on the key's way, and only a rotation off that way voids it. It costs up to 224 bytes
a peer. Under older rules each mempool remembers the same and refuses the replay, until its node restarts.

`TestR19ALateRotationDoesNotBringAnEarlierKeyBack`, `TestR19AThiefsKeyBehindItsOwnRotationsGivesWayToo` and
`TestR19APoolRefusesAnEarlierKeyThatOlderRulesWouldTake` show it.
`TestR19ARestartedPoolRefusesAnEarlierKeyThatOlderRulesWouldTake` shows the restart, as an expected failure.
