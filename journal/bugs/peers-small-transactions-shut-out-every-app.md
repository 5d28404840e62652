# One peer's small transactions shut out every app and the admin

An independent tester, a model, had a suspended peer announce its key 17,000 times a second. A CometBFT ledger saved no call and took no admin's change until the flood ended.

A block has 8,192 places. The mempool counted only steps and bytes, an announcement takes no step, and all that peers send is offered before any batch.

Places are now charged as bytes are. A peer's lane holds 256 transactions, all peers together get half of a block's places, and lanes take turns by whichever they have had more of.
The keys in a delivery's rotations count as its steps too, so under rules 5 a block takes one delivery of nothing but rotations, and not several.
A source that seals over 256 segments between two of its destination's blocks has the rest wait for the next.

The tester proposed that only one announcement of each peer should wait. A peer's first key needs no block, so on an idle ledger its second would have been turned away for ten minutes.

The tests of places and rotations in `internal/host/mempool/faulty_peer_test.go` show it.
