# A rest outlasted a call whose delivery was lost

An independent tester, a model, had a call hang an `Execute`, and stopped its source before the destination started afresh. The service still rested 40 s after the call's deadline, and after its caller was removed and suspended.

The delivery had been only in the lost block and the mempool. A node read a suspect's deadline from the inbox, and judged no call that the ledger had not received.
It now keeps the deadline with the suspect, and a deadline or a bar ends the rest whether or not the call has come again. See `TestR23AnExecuteWhoseDeliveryWasLostIsSparedByItsDeadlineOrABar`.
