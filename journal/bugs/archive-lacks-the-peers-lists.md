# A ledger that came back from its archive was no witness any more

A model that read the code suspected it, and a test showed it. The restored nodes had nothing that their peers had left with them, and denied later blocks all the same.

**Fix.** Each node keeps those lists in the archive too, as one object, and a restore takes them. To have such a ledger say that it is unsure would hold up sound peers, since only two of them ever tell it again.

**Cost.** At most one upload in 2 s for each node, while a member that it keeps for is busy.

**Test.** `TestTheArchiveHasWhatTheNodesKeepForOtherMembers`.
