# A revoked token saves no call

## The problem

Only gateways checked tokens, each by the last block that it had. A gateway trusted that block's registry for 3 s and one block
interval. With 2 s of delay on its link, a call that was sent 1 s after `ferry admin token remove` had returned was saved and executed.
A call that a paused gateway had already signed could be saved at any later time. No check in a gateway can close that, since only
the ledger orders a call against the revocation.

## Options

Only the last was built. The figures are counted from the formats, and nothing was timed.

| Option | Cost | Why not |
|---|---|---|
| The gateway asks its ledger before each call. | A round trip for each call. | A signed batch can still wait on its way. |
| `token remove` waits until no gateway trusts the old registry. | 8 s for the admin, with blocks of 1 s. | The same, and it rests on clocks. It is what rules 4 get. |
| A batch names the last change of tokens that its gateway saw, and is refused whole after a later one. | A few bytes for each batch. | Each revocation refuses every app's open batches. To hide that, a gateway must keep their operations, vet them again, and sign nothing new until all are answered, or a service's calls change their order. |
| **A batch names the token of each operation, and the broker checks it.** | 9 or 10 bytes for each run of one token, and two or three map look-ups for each operation. | |

The last refuses exactly the operations that must be refused, for good, so nothing is sent again. It also covers a token that loses
one service.

## Details

- The tokens follow the operations, under the same tag and signature. An older program finds such a batch malformed, and under rules 4
  so does this one. A gateway names tokens only once a finalized block has rules 5.
- A batch that names none may have been signed before the upgrade, or by a gateway that is not upgraded. It runs until the first token is
  withdrawn under rules 5. From then on it might be that token's, so it is refused, with advice to send it again. Refusing it from the
  upgrade on would have failed every call that was on its way at that block.
- Eight bytes of the hash name a token. Only the admin registers hashes, and the gateway has checked the whole.

## Rules 4

The first guess was to wait for one span of a gateway's trust. That is too short: a block renews the trust by the ledger's time since
the block before, so on a quiet ledger one late block from before the revocation gives a whole second span. The command waits for two.

A call that a gateway accepted before the command returned can still be saved after it. Nothing in a batch of rules 4 tells it from
another token's call.
