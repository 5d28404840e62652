# A remembered start went on beside a paused witness

An independent tester, a model, found it. Machines were put back with their memory while the only peer was paused. Three settled calls were then not found.

A start that its machine remembered gave each witness 3 s, and took silence for a denial.

It now waits for any one member. So a ledger that restarts whole while every peer is down waits for `ferry proceed`; no pair could have moved then. Among several members the one that answers may have seen nothing, so the bug is narrowed. A witness that answers later now stops the ledger at any height.

`TestWhomALedgerWaitsFor` has a row for it.

## Why the rest has no fix

Take a ledger that crashed, and one whose machines were put back with their memory after blocks that only one member saw. If that member is silent, their nodes have the same disks, memory and messages. So any rule treats them alike.
To wait would let one dead member halt every restart, against the promise that it stalls only its own pairs. To wait for the keepers alone does not help, since a silent keeper gets a stand-in.
A limit on the memory's age fails too, since a snapshot brings its clock back. Off-site blocks do end the loss, as [no block is signed](late-archive-stops-nothing.md) before the archive has been read, though a read may be old until then.
