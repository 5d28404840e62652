# Unseated validators came back, and confirmed calls

An independent tester, a model, reseated a ledger on one validator, and then had the other three boot. They gave a saved call's index to another, which a peer executed.

**Cause.** They heeded only their own set's attestations, and a generation that over a third of that set had joined.

**Fix.** A node keeps the order that was carried out on its data, and shows it to nodes of earlier generations. They check it against their own admins and validators, and neither sign nor answer once over a third of the order's validators have proved their keys in that generation. If an order for under four validators was never used, a faulty one of those can still halt the ledger with it, until it is stopped or the validators change. Old validators that reach no reseated node still run, so the procedure now has you make sure that they cannot.

**Test.** `TestUnseatedValidatorsThatComeBackConfirmNothing`.

A restore now also [leaves the order with every member](../dismissals.md), so the former validators learn of it when they start. `TestAMemberTellsUnseatedValidatorsOfTheOrder` shows that.

Validators that were only paused make no start, and confirmed calls beside a member that held the order. A node now [asks before it takes work](../dismissals.md#nodes-that-make-no-start). `TestUnseatedValidatorsThatNeverStoppedConfirmNothing` shows that.
Those that reach nobody [still run](../dismissals.md#what-has-no-fix), as `TestUnseatedValidatorsThatReachNobodyConfirmNothing` shows.

Paused validators could also sign a block of what they already held. A node that has stood still now asks before it signs, as `TestANodeThatHasStoodStillAsksAgainBeforeItSigns` shows.
