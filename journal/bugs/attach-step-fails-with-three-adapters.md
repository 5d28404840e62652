# The step that joins a Cosmos chain failed with three adapters, and in a large network

An independent tester, a model, followed the manual's steps with the SDK's own `tx` commands. With the three adapters that step 4 advises, step 5 gave
`bank send` three recipients, so no adapter got coins and no call moved. In a network of 60 ledgers the join ran out of its fixed 500,000 gas, since it lists every peer and relay.

The step now pays each account in turn, and reckons the gas from the message's size. Both cases were run again from the page's own text. The example chain has no such commands,
so `TestTheStepThatJoinsAChainPaysEachAdapterAndTheGasOfALargeNetwork` runs the page's text against stand-ins.
