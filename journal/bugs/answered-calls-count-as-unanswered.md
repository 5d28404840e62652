# Calls whose callback failed counted as unanswered

An independent tester, a model, saw `ferry_ledger_unsettled_calls` at 50 when all receipts had come.

It gave the window, in which a call stays until its handler succeeds.

It now gives what the manual says, and `ferry_ledger_window_calls` gives the window.

`TestACallWhoseCallbackFailsDoesNotCountAsAwaitingItsReceipt` failed without the fix.
