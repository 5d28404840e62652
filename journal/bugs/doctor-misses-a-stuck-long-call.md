# `doctor` missed a stuck long call

An independent tester, a model, halted a peer while a long call was pending, cancelled the call and let its deadline pass. `doctor` found nothing, and no alert could fire.

Both looked only at the window, which pending calls have left. The same went for an ending or a word about a deal that no relay carried, for the count of calls to an unreachable ledger, and for a retired peer with pending calls. Overdue calls and deals in doubt had no metric.

A route now awaits an answer while any of these is owed. Each node [searches for pending calls past their deadlines](../long-watch.md). Four gauges and two alerts show them.

**Cost:** under rules 5, a peer owes no ack for a cancel that its service refuses. `doctor` reports that route until the peer next sends anything, and says that this may be why. No alert fires for a cancel before the call's deadline.

`TestDoctorFindsALongCallWhoseCancelGetsNoAnswer`, `TestALongCallIsAProblemOnlyOnceItIsPendingPastItsDeadline` and `TestTheDestinationsDoctorFindsAnEndingThatNoRelayCarries` failed without the fix.

At first any unacked cancel counted while some call was pending, even one that had crossed its own call's verdict. `TestAWatchAwaitsNoAnswerToACancelThatCameTooLate` failed until only the cancels of calls that are still pending did.
