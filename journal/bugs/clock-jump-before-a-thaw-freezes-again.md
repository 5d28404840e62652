# A false history whose clock jumped ahead can freeze a mended peer again

This is open, and [the thaw's design](../thaw.md) named it. If the false history's clock jumped forward after the evidence, its later seals are dated after the thaw, and one of them freezes the peer again.

Such a seal is byte for byte what the peer would make if it were put back to the same backup once more, after the thaw, and that must freeze it. So no rule of the destination can tell them apart. Pardoning seals that
are dated in the future would only put the second freeze off until their date.

Dropping the clock from the rule was tried, so that only the ack of a later segment ends a pardon. It ends this bug, and `TestR15AThawPardonsAllOfALostHistoryAndNothingLater` then fails: a peer that is put back
again can take no later segment, so it is never frozen, and calls to it go on being saved. A seal could only prove that it is new by holding something made after the thaw, and a ledger that has been put back and has heard from
nobody has nothing of the kind. One of the two mistakes must stay. This one only refuses, and the other would hide a contradiction.

A new field in the seals of rules 4 was considered, and not built. A random name for each start of the ledger would let a thaw pardon the evidence's name at any date. But a clock mostly jumps at a boot, which
changes the name. A list of earlier names would cover that, and would then pardon a ledger that is later put back to a backup of the false history, which must freeze. Whatever a seal holds, the false history could
have made it before the thaw, or a copy of that history after it.

Nothing of the seal takes effect, and a second thaw pardons it. New validators, with `peer trust`, void the false history altogether. `TestR15NoSealFromBeforeAThawFreezesAgain` shows it.
No code changed, so nothing is slower.
