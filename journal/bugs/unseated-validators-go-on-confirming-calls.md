# Unseated validators came back, and confirmed calls

An independent tester, a model, reseated a ledger on one validator, and then had the other three boot. They gave a saved call's index to another, which a peer executed.

**Cause.** They heeded only their own set's attestations, and a generation that over a third of that set had joined.

**Fix.** A node keeps the order that was carried out on its data, and shows it to nodes of earlier generations. They check it against their own admins and validators, and then neither sign nor answer. So a faulty node that holds a signed order which was never used can halt the ledger until it is stopped, or the validators change. Old validators that reach no reseated node still run, so the procedure now has you make sure that they cannot.

**Test.** `TestUnseatedValidatorsThatComeBackConfirmNothing`.
