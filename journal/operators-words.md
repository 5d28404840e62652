# What a wrong word can still cost

Two known bugs rest on somebody's word. Both were looked at again for a fix. This is reasoning, and nothing here was measured.

## A wrong flag

`--without`, `--accept-loss`, `--despite-settlement` and `ferry proceed` each say that something out of reach has nothing more. Take two worlds: in one the absent member or the missing object is gone for good, and in the other it is only cut off, and has a later call. The command sees the same in both. If it always refused, no ledger could come back from the first. So it must ask, and a wrong answer loses that call.

What can be done is to ask less often, and to let no flag override what is in reach:

- `vouch` and a restore from a directory now read the archive first.
- A restore knows the members in the state that it has read, so nobody need be named who is up.
- No flag takes a copy that cannot be checked.
- An order that was used before is [found in the archive](bugs/reused-order-with-every-member-absent.md), though every member is named.

A reused order can still revive calls only if the archive is named as absent too. No trace of its first use is then in reach.

## An order for fewer than four validators

One validator that such an order seats can say that it has carried it out, and the old validators then stop. If the admins had given the order up, that is a halt by one faulty node.

| Option | Why not |
|---|---|
| Refuse such an order for a ledger of four or more | A node has one seat, and adding a node takes a block. So a ledger that has lost one node's identity could never be reseated, which is the case that orders are for. |
| Let a fenced ledger go by its gates alone | The order is what stops validators that a replica's stop did not reach. That would trade a halt for lost calls. |
| Heed it only once a peer trusts the new keys | The old validators would confirm calls until then, which are lost. |
| Have the admins sign again when it is used | It moves the moment. Whoever has the last signature can still say that it was used. |
| Let it expire | Validators that were cut off for longer would run on. |

No fix exists. The order lets that one validator carry it out alone, so its lie is also something that it can make true. To the other three, an honest one that has done so and a faulty one that says so send the same messages, and in the first case they must stop. The admins end the risk by rotating a key, which voids the order.
