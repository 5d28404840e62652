# A lying validator could hide the last block from a gateway that starts

A model saw it while fixing [the restarted gateway](restarted-gateway-denies-saved-call.md). A gateway began at the height on which two of four nodes
agreed, or one higher if either had signed that. The two might be a liar and the one validator that had not signed the last block. The gateway then denied a call that
it had reported saved. The other signers need not have been down, only slower to answer.

A gateway now starts at an agreed height only once so many of that height's validators deny having signed a later block that the rest, with all who may lie,
are no quorum: three of four, or five of seven. A node that claims a later block is not counted, so it cannot make anyone wait while the others answer. The
cancel by which a gateway used to bring such a block on is deleted.

Counting nodes was the first idea. With spares it is either unsafe, since they sign nothing, or waits for spares that were never started. So a node proves its validator key, as it already
did to the admin. A program of the last release refuses that to a gateway, so before rules 4 a node that refuses counts as a validator.

The cost is that a gateway which starts while two of four validators are down answers nothing until one is back. No rule avoids that: those two may be the sound signers of a block
that the gateway reported, beside a liar. Running gateways and the commands read from the survivors as before.

Adapters sign nothing, and have [a rule of their own](restarted-gateway-denies-call-behind-a-lagging-adapter.md).

`TestALiarHidesNoBlockFromAGatewayThatStarts` and `TestTheLastBlockIsOneThatEnoughValidatorsHaveNotPassed` show it. The test that wanted an answer from two of four
had the same input as the first, and now has three.
