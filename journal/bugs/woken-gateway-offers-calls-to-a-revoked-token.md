# A gateway that woke from a pause offered new calls to a revoked token

An independent tester, a model, paused a worker's gateway, revoked the worker's token, and then made a call to its service. In 6 of 10 tries the gateway woke
and sent that call's payload down the open stream, before it ended the stream.

Streams of outcomes and verdicts walk the blocks, and so meet the revocation first. A stream of offers uses blocks only as prompts, and reads the inbox at the
ledger's newest height. The first old block prompted a read, and the token was checked against a registry that was still old.

The stream now waits until the gateway has followed the block that it read, and so has that block's registry. A check for a gap in the blocks, as new requests have,
would have left a window of 3 s. It costs an offer the time by which a read is ahead of the feed.

`TestNoOfferComesFromABlockThatTheGatewayHasNotFollowed` shows it.
