# A few busy seconds on a Cosmos chain stopped its calls for two minutes

An independent tester, a model, put the adapter beside a full node, and had other users fill the validator's mempool for 12 s. Afterwards the
chain made 110 empty blocks in which no call moved, either way, and `doctor` named nothing. With the adapter beside the validator, calls went on at once.

CometBFT passes a transaction to each peer once. The full node had taken one that the validator then had no room for. The adapter did offer it
again, but its node answered "duplicate", since the first was still waiting there. The validator refused all that followed as gaps. Only the
transaction's lifetime of two minutes ended that. Keys and the anchors of rotations could be stranded alike.

Nothing but expiry takes a transaction out of a mempool, so the adapter's now name a last height, six blocks or 5 s ahead. A fixed short life would
starve a chain whose queue is longer than that, since each copy starts at the back. So the life doubles when a transaction has expired, and halves
after four lives in which none has. No node and no block's result changes. The cost is on a chain that becomes busy: the first transactions wait up to
three times as long as its queue, and are sent again a few times, for no fee.

| Not chosen | Because |
|---|---|
| Let a mempool take a copy of what waits in it | Every standby's delivery would take a block's gas, free. |
| Reckon the life from the length of the node's mempool | Other users' stranded transactions would count too. |

At first the life doubled when the node took the second copy, which had been signed by then, so every life was tried twice. A test of a queue of
50 blocks showed that.

`TestATransactionThatTheValidatorsDroppedIsSoonGivenAgain` failed without the fix, and `TestALifetimeGrowsToOutlastABusyChainsQueue` holds the other side.
