# Accounts of memory for nodes and gateways

Limits counted requests, and a request could hold a block of any size. So [look-ups ended validators](bugs/look-ups-end-every-validator.md), and [one token filled its gateway](bugs/one-token-fills-its-gateway.md).
Only the chosen designs were built. The others fell on paper.

## A node

| Option | Why not |
|---|---|
| Charge each read its block's size | The size is known only once the block is read, and an archive tells none. |
| Charge the largest size seen lately | A client reads small blocks, and then large ones. |
| Lend blocks from one account until they are sent | A follower waits for its gateway, which waited for its app. Thirty-two unread streams would have had the whole account. |
| **Share reads, make a few at a time, and keep no block while waiting** | Chosen. |

A follower has only a weak pointer between two pieces. If the block has gone it is read again, perhaps from another copy with other sentences in its events, so a checksum guards the join.

## A gateway

| Option | Why not |
|---|---|
| Fewer turns for each token | A read that hangs at the archive holds a turn and no memory. Four of them would stop a token's other reads. |
| Wait for room with the answer in hand | That is the memory that was to be bounded. |
| Refuse by token | A paused copy of an app keeps its siblings out for good. |
| Reset whatever is unread | An app on a slow link asks for the same answers for ever. |
| **Let go of everything, wait, and begin again from the cursor** | Chosen. A request that cannot begin again is refused. |

A request may take any amount while its token's *other* requests are within their share. So a block that is larger than the account is still read, alone. An answer that has stalled is reset only when room is wanted by another connection, or by another kind of request.

A request that changes something is never told `GATEWAY_FULL` for want of room for its answer, since that would say that nothing was saved.

## A peer that ignores the offer of room

This stays open, since no check at the destination can mend it. A sound source with one call of 32 KiB on each of 256 lanes put 8 MiB into inboxes that allow 512 KiB, four times what the liar of
`TestR28TheAllowanceBindsAPeerThatIgnoresItsOffer` sends. With one lane it put in 288 KiB. R28 lets every pair have something, so that a stuck pair stops no other, and a source names its own pairs.
A liar that is held to R28 would only use more lanes. A bound for the whole route needs a new feature on routes, and a liar would not name it, for as long as peers that lack it are served.
