# A remembered start went on beside a paused witness

An independent tester, a model, found it. Machines were put back with their memory while the only peer was paused. Three settled calls were then not found.

A start that its machine remembered gave each witness 3 s, and took silence for a denial.

It now waits for any one member. So a ledger that restarts whole while every peer is down waits for `ferry proceed`; no pair could have moved then. Among several members the one that answers may have seen nothing, so the bug is narrowed. A witness that answers later now stops the ledger at any height.

`TestWhomALedgerWaitsFor` has a row for it.

## Waiting for every member failed

That was built, and ended the loss. But the audit's `TestPromises` then halted: a simulated ledger's node was killed while another member was down, and its other pairs never moved again.
`TestALedgerWhoseWatermarksAloneWentBackStartsBesideADeadPeer` failed too. Both hold Ferry to a promise under ordinary faults, so it was undone.

## An old memory now waits for every member

A crash is followed by a start within seconds. A snapshot, or a machine that the ledger has moved away from, is seldom so young. So a running node notes the time in its machine's memory every 10 s, and a start over five minutes later waits for every member that its files list.
It costs a ledger that has been down for that long a `ferry proceed`, if a member is down too. `TestALedgerThatHasNotRunForAWhileWaitsForEveryMember` and `TestAStartWithAnOldMemoryHearsItsOneWitnessAmongSeveralMembers` show it.

That exposed a second bug. Among over 32 nodes, a member's other nodes were asked again only if this node's share failed. After an outage the share answered, and the others' old failures counted against the member for ever.
They are now asked until it is heard, as `TestAMemberAmongManyIsHeardOnceItIsBack` shows.

## Why the rest has no fix

Take a ledger that crashed, and one whose machines were put back with their memory after blocks that only one member saw. If that member is silent, their nodes have the same disks, memory and messages. So any rule treats them alike.
To wait would let one dead member halt every restart, against the promise that it stalls only its own pairs. To wait for the keepers alone does not help, since a silent keeper gets a stand-in.
The limit on the memory's age misses a young snapshot, and one whose clock has yet to be put right. Off-site blocks do end the loss, as [no block is signed](late-archive-stops-nothing.md) before the archive has been read, though a read may be old until then.
Without them a remembered start cannot wait for the archive either, since a dead one must stop no block. A shorter limit on the age would only move the line, and make more ordinary restarts wait for a dead member.
