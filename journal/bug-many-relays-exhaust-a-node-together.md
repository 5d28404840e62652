# Many faulty relays together can exhaust a node's memory

This is open. An independent tester, a model, had sixteen relays each leave messages of 8 MB half sent. A node grew from 95 to 1,135 MiB, and ended under a cap of 1 GiB. That is one run of each.

Each relay keeps within [its own account](bug-relay-reads-exhaust-source-memory.md), and nothing bounds the sum. One member may list sixteen.

No fix has been tried. A bound on the sum must not let faulty relays keep sound ones out, so it would have to close the connections of the largest account, or give each member one account.

`TestTheRelaysOfOneMemberCannotTakeAGibibyteTogether` shows what the accounts allow.
