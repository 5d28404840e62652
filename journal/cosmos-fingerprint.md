# A Cosmos chain's fingerprint still changes with its root

A fingerprint covers each member's trust root, and a Cosmos root has an expiry and a height that change at each renewal. So `member join` refuses a fingerprint that was sent before the last one.
The refusal is safe, and the present fingerprint ends it. These ways to avoid it were weighed by argument, and none was built.

| Option | Why not |
|---|---|
| Leave the expiry and the height out | The node that answers is trusted with nothing else. It could then give a set whose stake has unbonded a fresh expiry, or a height from which an old rotation counts again. The fifth release would also print another fingerprint for the same network. |
| Leave the powers out too | A chain with staking needs that, since its powers differ at each renewal. The node could then give one validator all the power. |
| Have the newcomer try the chain's earlier roots, and start from the one that matches | This is sound while that root has not expired, which is at least 9 days. But peers keep no earlier root, and adapters show theirs to no stranger. It needs a new answer from them, and a search over every chain in the network. |

The last is the one to build.
