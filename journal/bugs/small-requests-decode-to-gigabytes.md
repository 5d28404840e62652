# Small requests decoded to gigabytes

The model that mended [a gateway's memory](one-token-fills-its-gateway.md) then gave one token a hundred connections that sent batches of 99,000 empty calls, beside long lists of services and large queries.
The gateway reached 10 GiB, fell behind its ledger, and failed 53 of another token's 55 calls or their look-ups.

**Cause.** A message was charged only until it was decoded. An empty call takes 3 bytes to send, and several hundred once it is decoded, checked and refused. The limit on items was for each message, and any number were decoded at once.
By reading, a binary message's items were counted only at its top level, and each call stream could leave 65,536 refusals unread.

**Fix.** A message is measured before it is decoded, at every depth. A token's large ones then take turns for 64 MiB, and wait as they came, where the bound on uploads covers them. A turn ends when the operations are submitted.
Calls are then charged to [the gateway's account](../accounts-of-memory.md) until they are answered, and a read's request for as long as it lasts. The same load now peaks at 885 MiB, and fails no call of the other token.

**Cost.** One more pass over each binary message, which was not timed. A binary request of over 524,288 nested messages is now `INVALID`, as the manual always said of half as many.

**Tests.** `TestATokensLargeBatchesAreDecodedInTurnAndChargedUntilAnswered` and `TestABinaryRequestIsCountedAtEveryDepthBeforeItIsDecoded`.
