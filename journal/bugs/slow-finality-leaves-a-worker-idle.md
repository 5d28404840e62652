# Slow finality left a Go worker idle

An independent tester, a model, offered a worker half of what it could do. With finality of 20 s it sat idle for 47 s at a time, and 925 of 6,000 calls were executed. On a Cosmos chain with blocks of 5 s, 4,666 were.
The third release's client executed them all.

Since votes are sent as they are made, a busy worker sends a request every 50 ms. It could still have only 64, which is 3.2 s of work. A request that outlasts `Patience` is sent again, so with that finality each kept
its place for nearly a minute, and the handler waited for one to end.

The bound is now on bytes, as much as 64 full requests held, and the smallest counts for 32 KiB. That is 2,048 requests, or 100 s of work.

That left the Cosmos case, which has two gateways, with a pause of 8 s, and one run in three still ended with 4,629. A vote that outlasted `Patience` turned the client to the other gateway. The one that made the offers then saw no answers,
and sent no more until a verdict showed them. While the client has left that gateway, each request now goes there first, once.

Longer batches were the first idea. A vote that waits for a place can stall its call, however many share its request.

**Cost:** more requests in progress at a gateway while finality is slow or the ledger is halted. Each that outlasts `Patience` is still sent again, as before. If the gateway of the offers is failing and its stream is still open, a vote can be late by up to one `Patience`.

`TestSlowFinalityKeepsNoHandlerIdle` and `TestVotesGoFirstToTheGatewayThatMakesTheOffers` failed without their fixes. `TestVotesThatAreNotAnsweredTakeBoundedMemory` holds the other side.
