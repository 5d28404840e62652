# A burst of calls shut a Cosmos chain's worker out

An independent tester, a model, sent 16,384 small calls at once to a worker that accepts everything. It was offered none, and a quiet caller's
calls stalled too. The gateway asks for many inboxes in one read, and the adapter fetched each call from its node by a request of its own. That
outlasted the gateway's wait, and the next attempt began from nothing, since each block has a new state.

The host now says which records the next few thousand calls need, and the adapter fetches them in one request, which the node cuts at 4 MiB.
A node of an earlier build answers only the first key, so it is as slow as before until the chain upgrades. Another engine gets the same by
implementing `chain.BulkState`.

Cutting the read short by time was rejected, since adapters must answer alike. Reading ranges from the node was too: the SDK's iterators are
not safe while a block commits, and a range brings much that nobody wants.

`TestAWorkersBacklogIsReadInAFewRequests` counted 500 requests for 250 inboxes without the fix.
