# A relay could talk a peer back to a retired encryption key

The [audit](../audit.md) suspected it, and an independent tester, a model, showed it. After two rotations, a relay gave the peer the last key,
then the first rotation alone, then the middle key. A rotation voided the number of any key that its new validators had not attested, even
if their successors had, and the next call was encrypted to a deleted secret.

Keeping the number of every key that came through rotations would be wrong: a thief can attest rotations of its own, and the highest number.
So from rules 4 the state keeps the hashes of the roots on the key's way, and only a rotation off that way voids it. It costs up to 224 bytes
a peer.

`TestR19ALateRotationDoesNotBringAnEarlierKeyBack` and `TestR19AThiefsKeyBehindItsOwnRotationsGivesWayToo` show it.

**Still open** for a key that was taken under rules 3. Its record has the same form as that of a thief's key behind one false rotation, which must give way.

- Keeping the number of such a key was tried. `TestR19AThiefsKeyBehindOneRotationGivesWay` then fails: the true key is refused, and the thief goes on reading calls, which is worse.
- Keeping the number and encrypting to nobody until the key is announced again would instead stop that thief's victim. It also changes a block's result, so it could begin only under rules 6. A ledger leaves rules 3 for rules 4 or 5, and the relay can act there.

`TestR19APoolRefusesAKeyThatIsEarlierThanOneFromRules3` shows it, as an expected failure.
