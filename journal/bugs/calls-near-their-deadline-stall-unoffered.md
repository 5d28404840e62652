# Calls that are about to expire end as stalled, without being offered

This is open. A reviewer, a model, found it in the protocol. After an expiry, a worker's pair gives up the calls that no vote could reach in time (W4), and their reason is `stalled`.

Three fixes were built in the broker, and failed.

| Fix | Result |
|---|---|
| Offer every call that has time left | Each expiry voids the next round's votes. `TestABusyPairRecoversFromAnOutageLongerThanItsTimeoutW4` fails even with votes that take one block. |
| Let such a call wait for its deadline, so that it truly expires | The block that ends the last of them is also past the next call's deadline, which voids the round. In `TestABusyPairRecoversThoughItsBlocksAreUnevenW4`, 914 of 1,500 calls were executed, against 1,319. |
| [Give no margin until a second round is late](../../experiments/stalls/second-expiry.patch) | It only puts the bug off by one round. In the same test 26 calls stalled, against 25, and 1,308 were executed. |

So some calls must end before their deadlines. To call that `expired` would be false (R3), and peers of the last release know no further reason. The calls are rolled back at both ends.

`TestACallThatNoWorkerWasOfferedDoesNotStallAfterAnExpiryW4` in `broker` shows it.

Under rules 8 fewer calls end so, since [only the gateway gives them up](../giving-up.md). That entry has two more fixes that failed, with their figures.
