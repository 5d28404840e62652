# `admin skip` denied a skip whose order named too high a block

An independent tester, a model, gave the order for a stuck `Execute` a height that was 100 too high. The ledger obeyed at once. The command said *not skipped yet* for 4,096 blocks,
and then *not skipped*, of a call that it had rolled back.

An order reaches 4,096 blocks both ways, and the command read only from a few blocks below its height. Callbacks were not affected, since their fate is in the call's status.

It now reads the notices of the earlier blocks too, when the ledger is far below the order's height, and before it says no. Doing so always would put thousands of old blocks, and perhaps the archive,
in the way of every rescue. Having nodes refuse such an order would not stop a faulty one, or one of the last release, from using it.

The cost is a read of up to 4,096 blocks' notices for each refused order.

`TestASkipBelowTheOrdersHeightIsReported` fails without the fix.
