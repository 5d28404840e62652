# An order that is used again revives calls that a vouch gave up

A developer, a model, found it on running programs. A ledger was reseated, saved a call, and lost that data. Its operator vouched for older data and used the same order again. After `peer trust`, the peer executed a call of that index, and froze the route as an attested fork. It shows in some runs only, and did not show with the relays restarted.

A relay holds pushed segments that wait behind one which fails verification, and `SourceConnected` keeps them. Both histories have the same validators, so the peer's new root verifies either.

A relay could drop what it holds when its stream to the source changes, but a faulty one would not. So the two histories must not share a root. `restore` now refuses an order if a member shows that one of its validators has held office in another generation. A signature covers the whole set, so one new key is enough.

It can still happen if the operator names every member that was told with `--without`.

`TestAReseatBeginsAgainOnLongerDataOnlyWithAVouchAndANewOrder` shows the refusal. It replaces an expected failure in the relay's core, which showed only that a relay holds such a segment.
