# Neither place restored a ledger that was lost during a move of its archive

A developer, a model, saw `restore` refuse with "block 134 is not in the archive". Another reproduced such refusals by losing the site after one to four of four validators had moved, on a new ledger, after a restore and after a reseat.

| Validators that had moved | The former place | The new place |
|---|---|---|
| One | Restored, in 3 runs of 3. | Not tried. |
| Two or three | Refused, as moved. | Refused in 6 of 6, for a missing checkpoint or block. |
| Four | Refused, as moved. | Refused in 1 of 3. |

**Cause.** Each validator writes its copies to one place, and the new place has no checkpoint until over a third have written one there. No block is lost, but the two places must be read together, and nothing said so.
The manual also let the operator delete the former place once the spans had moved, when an idle ledger has no checkpoint in the new one.

**Fix.** The refusal and the manual say to copy what the new place lacks from the former. That restored every call in 16 runs of 16, some after a rotation. The manual keeps the former place until the new one can be read.
`restore` does not join the two by itself: only the lost disks knew the former place, and it may need other credentials.

**Test.** `TestALedgerThatIsLostDuringAMoveComesBackFromBothPlaces` follows the manual.
