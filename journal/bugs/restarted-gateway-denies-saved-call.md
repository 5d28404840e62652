# A restarted gateway denied a call that it had reported saved

The engines' simulation first showed it, and the promise was narrowed to one run of a gateway. An independent tester, a model, then showed it
on real processes: two of four validators die just as a block is final, the other two have yet to publish it, and the gateway restarts.

A gateway's floor for reads lives in memory, and began at the height on which over a third of the nodes agreed. A node's `Info` now says whether
it has signed a block above its height, and a gateway starts only at a height that enough validators have not passed. Holding every read on a node that has
signed was the other design, and would have silenced the survivors of a halt for running gateways too.

The first version believed the nodes that agreed on the height, [which a liar could use](liar-hides-last-block.md). That entry has the present rule and its cost.

`TestAGatewayThatStartsAnswersFromNoBlockBeforeOneThatANodeHasSigned` and `TestInfoTellsOfABlockThatIsSignedAndNotPublished` show it.
