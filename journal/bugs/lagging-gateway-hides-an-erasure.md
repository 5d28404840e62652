# A gateway that was behind could hide an erasure from the Go client

**Found by** an independent tester, a model.

**How it showed.** By reading: after `Erase` had returned, `ListErasures` at another gateway could omit it, and `Describe` could still find a document that a listing had shown as erased.

**Cause.** Requests about documents neither noted nor checked a height, except after a `NOT_FOUND`.

**Fix.** The client notes each erasure's block, and first makes sure that the gateway has reached it. That costs a client which has seen an erasure one more round trip for each read.

**Test.** `TestAGatewayThatIsBehindCannotHideAnErasure`.
