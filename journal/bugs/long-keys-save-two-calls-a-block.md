# A Sender saved two calls a block if their keys were long

An independent tester, a model, kept 4,000 calls out on one pair. A block saved them all with keys of 110 bytes, and two of them with keys of 120. The last release saved them all with either.

A [strict `after`](../sender-order.md) takes 18 of the field's 128 bytes. With no room for the key, each follower was refused until the calls before it had their answers.

The ledger finds a key's record by 16 bytes of a hash and its date, so the `after` now carries those in place of a long key. Older rules take that as unmet, and old gateways carry it. A longer field would have
made old and new validators differ on which batches are valid, and old gateways refuse the call for good.

The hash covers the service's name. For a call with no `From` the client takes that from `Info`, which costs one request. A wrong name is only slow, since a record must be of the follower's own pair.

The same limit for all of an app's keys before rules 4 remains: nothing in such a ledger's state tells one attempt from another.

`TestKeysOfAnyLengthShareBlocks` fails without the fix, and `TestR7AStrictAfterNamesALongKeyByItsHash` shows the ledger's part.
