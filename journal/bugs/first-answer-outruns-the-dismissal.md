# A near member's answer outran a far one's dismissal

An independent tester, a model, found it in the fix that has [running nodes ask](../dismissals.md#nodes-that-make-no-start). Only the farther of two members had the order, and unseated validators confirmed a call.
The one node that then exited started warm again, and the ledger went on confirming.

**Cause.** The first answer ended the wait. The dismissal was neither stored nor passed on.

**Fix.** A node waits for all that it has asked. It writes a dismissal to its disk and leaves it with its siblings, and each reads those before every question and at a start that is not warm.
A settlement of over about 45 KiB is too large to pass on, so each sibling must then be shown it by the survivor.

**Tests.** `TestANearMemberDoesNotAnswerForAFarOneAndAHungOneIsWaitedForOnce` and `TestADismissalOutlastsARestart`.
