# How a fingerprint outlasts the renewal of a Cosmos root

A fingerprint covers each member's trust root, and a Cosmos root has an expiry and a height that change at each renewal. So `member join` refused a fingerprint that was sent before the last one.
These ways to avoid it were weighed by argument.

| Option | Against it |
|---|---|
| Leave the expiry and the height out | The node that answers is trusted with nothing else. It could then give a set whose stake has unbonded a fresh expiry, or a height from which an old rotation counts again. The fifth release would also print another fingerprint for the same network. |
| Leave the powers out too | A chain with staking needs that, since its powers differ at each renewal. The node could then give one validator all the power. |
| Have the newcomer try the chain's earlier roots, and start from the one that matches | This is sound while that root has not expired, which is at least 9 days. But peers keep no earlier root, and adapters show theirs to no stranger. It needs a new answer from them, and a search over every chain in the network. |

The last was built. A fingerprint comes with the address of a node that showed those roots, so that node keeps them in `renewals.json`, and no block changes.
It lists them in the order in which they were replaced. The newcomer takes back one renewal at a time, so the search is linear in the number of chains.

A route that starts from a former root gets its next root at the chain's next renewal. After two renewals the former root would expire just then, so it is refused.
No fingerprint can last much longer, since a root's stake may have unbonded by its expiry. A node also forgets the roots that its admin has replaced by hand.

## Why the printed one still changes

Suppose that it did not. A fingerprint from a year ago would then also fit the same set with today's expiry, and a node could serve that root after the set had unbonded. The newcomer has nothing else to go by, so it would trust keys that have no stake (R22).
So whatever admits a newcomer must change within the unbonding time. A second digest that is only for comparing two members could last, and is not built.

The first option was later [built](../experiments/dateless-fingerprint/README.md), to be sure. On real processes it made `chains/renewed-root-changes-the-fingerprints` right: the fingerprint stayed, and the join succeeded.
But `TestNoNodeCanLengthenTheRootOfAFingerprint` then failed, since a fingerprint from a year ago admitted the same keys with a fresh expiry. That trades a nuisance for forged calls, so it was not kept.
A proof of the renewals since would not help, because the unbonded keys could sign it.
