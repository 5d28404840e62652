# A query with a long name stopped every adapter of a Cosmos chain

An independent tester, a model, asked for the balance of an account with a name of 132,000 bytes, once a second. The four adapters stopped
answering 331 times in 33 s, and another service's calls took fourteen times as long.

The node's store panicked at the key, [as in a block](long-state-key-halts-the-chain.md). An adapter takes any failed read for a failed
node, and the gateway then put the same question to the next adapter.

The module now hashes such a key. The adapter does so too, before it asks, because a contract can build a key that is longer than any request
which the node takes. That also protects an adapter beside a node of an older build, which cannot hold a long key and so rightly finds none.

The query in `TestAContractsKeyMayBeLongerThanTheStores` shows it.
