# A remembered start went on beside a paused witness

An independent tester, a model, found it. Machines were put back with their memory while the only peer was paused. Three settled calls were then not found.

**Cause.** A start that its machine remembered gave each witness 3 s, and took silence for a denial. The first fix waited for any one member, but that one may have seen nothing.

**Fix.** It waits for every member that its files list. Take a ledger that crashed, and one that was put back with its memory after blocks that only one member saw. If that member is silent, their nodes have the same disks, memory and messages.
So both go on or both wait, and now both wait. Waiting for the keepers alone would not do, since a silent keeper gets a stand-in. Nor would a limit on the memory's age, since a snapshot brings its clock back.

That exposed a second bug. Among over 32 nodes, a member's other nodes were asked again only if this node's share failed. After an outage the share answered, and the others' old failures counted against the member for ever. They are now asked until it is heard.

**Cost.** A ledger that restarts whole, as a simulated one always does, waits while any member is down, until `ferry proceed` names that. A running ledger and a warm start do not.

**Tests.** `TestARememberedStartHearsItsOneWitnessAmongSeveralMembers`, `TestAMemberAmongManyIsHeardOnceItIsBack` and rows of `TestWhomALedgerWaitsFor`.

## What is open

Such a start still gives the archive 3 s, and asks for no members that its files lack. That loses calls only if no listed member took any later block, though each working block is left with two.
A fix is possible, and was not tried: make every such start cold. A ledger with no peer would then need its operator at each restart, and an archive's outage would [hold up restarts](hung-archive-blocks-start.md) again.
With off-site blocks, [no block is signed](late-archive-stops-nothing.md) before the archive has been read. `TestARememberedStartHearsAnArchiveThatIsItsOnlyWitness` shows the bug.
