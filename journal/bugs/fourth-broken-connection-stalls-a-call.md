# Several broken connections stall a slow call

This is open. [Renewals](../renewals.md) left it: each broken stream uses one, and a call has three.

Three fixes were built in the broker. [Their patches](../../experiments/stalls/README.md) are kept.

- Put no bound on renewals.
- Use no renewal for a shift that had the call for under half the limit.
- Take the call out of a departed shift's hands even when no renewal is left.

Each saves the sound call, and each fails `TestACallThatEndsEveryStreamStallsW6`. A call that crashes its worker then holds its pair until its deadline: 601 blocks, against 34.

The ledger gets the same operations for both calls, a hand-over and a `Leave` for each stream. So any rule that ends the one after some number of streams ends the other too, and R5 needs such a rule. A worker that names its last stream has not crashed, but the call may still be what breaks its connection. A larger bound only moves the fault.

`TestASoundCallOutlastsSeveralBrokenConnectionsW6` in `broker` shows it.
