# With two adapters, a restarted gateway denied a call that it had reported saved

An independent tester, a model, gave a Cosmos chain two adapters on two nodes, saved a call and restarted the gateway. A look-up then said that
no such call existed, from one to three blocks earlier. Nothing lied, and the second node's ordinary lag was enough. One that is cut off answers for ten blocks more.

A gateway starts from a height that [enough validators have not passed](liar-hides-last-block.md). Adapters sign nothing, so for them that was
reduced to a count that overlaps any set that can give a block. One of two can, and nothing was asked of the other. With three or more the overlap could be a liar alone.

A gateway now starts at once only if every adapter denies a later block. If one has not within 2 s, the gateway puts a cancel of no call into
a block, and starts from that. Of two adapters it [waits for both](attached-ledger-believes-one-adapter.md). Asking the clock whether a block is recent was the other design,
but an idle ledger has none, and a clock can be wrong.

The cost falls on a gateway that starts while an adapter is down: 2 s, two or three blocks, and one fee. If the chain then takes no transaction, as when
the other adapters cannot pay, it answers nothing.

`TestNoAdapterThatIsBehindHidesTheLastBlock` failed without the fix.
