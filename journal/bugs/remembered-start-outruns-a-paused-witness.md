# A remembered start went on beside a paused witness

An independent tester, a model, found it. Machines were put back with their memory while the only peer was paused. Three settled calls were then not found.

A start that its machine remembered gave each witness 3 s, and took silence for a denial.

It now waits for any one member. So a ledger that restarts whole while every peer is down waits for `ferry proceed`; no pair could have moved then. Among several members the one that answers may have seen nothing, so the bug is narrowed. A witness that answers later now stops the ledger at any height.

`TestWhomALedgerWaitsFor` has a row for it.
