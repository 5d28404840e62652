# Two spares could overrule a dismissal

A model found it by reading, and a unit test showed it. Any number of spares may lie, and two of them could have a ledger of four validators run on after a settlement or a reseat.

**Cause.** A node counts its siblings' overrulings by their names.

**The bug is open.** A fix had each note prove its node's validator keys, and counted only seats. An independent tester, a model, then rotated before and after an overruling. A node with a new disk knew nothing of the set between, ignored the notes and halted the ledger, so that fix was undone. Notes would have to be proved again after each rotation.

**Test.** `TestSparesOverruleNothing` shows it.
