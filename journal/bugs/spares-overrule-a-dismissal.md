# Two spares could overrule a dismissal

A model found it by reading, and a unit test showed it. Any number of spares may lie, and two of them could have a ledger of four validators run on after a settlement or a reseat.

**Cause.** A node counted its siblings' overrulings by their names.

**Fix.** A note proves the validator keys that its node holds, and only different seats of one set count. An earlier set will do, or a rotation would undo the operator's word for each new node.

**Test.** `TestSparesOverruleNothing`.
