# A rotation still goes to every peer

A rotation seals a segment on every route, and the new encryption key goes to every peer. That is the one cost of a route that follows the number of members. The plan was to send neither until a route's first call.

It could be built with no change to the formats. The rotation's block would still state a seal for each route, since only the old validators can attest it, and nodes would not show those segments to relays. It was not
built, because of what a peer that has not been told still trusts:

- It takes a first call on the word of the retired validators, for ever. A quorum of old keys could call every stranger in the ledger's name. Today they can do so only until one delivery arrives, and readers stop trusting them after 14 days.
- It takes the old encryption key. One former validator and one lying relay could then read its first calls.
- A root that expires must be renewed on every route anyway, or the peer's admin has to step in.

A peer cannot learn that it is out of date without hearing from the ledger, so every safe form sends as much in the end. A delay of hours only spreads it.

The price of telling everyone, in the broker alone, with 999 peers and three rotations on a busy machine:

| Where | Cost of one rotation |
|---|---|
| The ledger that rotates | 24 to 29 ms, and 260 KB of state, which stays until each peer acks. The first also writes 140 KB of routes' records. |
| Each peer | A delivery of 840 bytes, which takes 1 ms, and one announcement. Each may need a block. |

If each of 300 members rotates four times a year, a ledger makes about seven blocks a day for the others.
