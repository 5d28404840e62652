# A restarted gateway denied a call that it had reported saved

The engines' simulation first showed it, and the promise was narrowed to one run of a gateway. An independent tester, a model, then showed it
on real processes: two of four validators die just as a block is final, the other two have yet to publish it, and the gateway restarts.

A gateway's floor for reads lives in memory, and began at the height on which over a third of the nodes agreed. Any such set has a validator that
signed the last final block. So a node's `Info` now says whether it has signed a block above its height, and a gateway that hears so as it starts
takes that block as its floor. The promise is whole again. Holding every read on such a node was the other design, and would have silenced the
survivors of a halt for running gateways too.

The cost is that a gateway which starts while its ledger is halted in the middle of a block answers no read until that block is out. A lying node can
make it wait for one block too. On an idle ledger that would have been for ever, as a review saw, so the gateway then submits a cancel of no call, which brings the block on. A liar that
is the only signer among the nodes asked can still hide the block from a gateway that starts just then.

`TestAGatewayThatStartsAnswersFromNoBlockBeforeOneThatANodeHasSigned` and `TestInfoTellsOfABlockThatIsSignedAndNotPublished` show it, and
`TestAGatewayBringsOnABlockThatANodeOnlyClaimsToHaveSigned` the liar.
