# A flood through one slow Send handler starved another's

An independent tester, a model, flooded one of two services whose `Send` handlers took 28 ms. On CometBFT none of the other's 20 calls was saved, where rules 3 saved all.
A simulated ledger saved 5 of 19.

Slow `Send` handlers share a pool, and limits divide it among the services that have just run. The flood came first in each block and spent it all. A refused call
leaves no timing, so the quiet service never counted. Queued work takes turns, but a block's calls cannot be put in another order.

A service that has not run for [longer than a flood waits](many-slow-send-floods.md), and at least two blocks, is now *rested*. In each block the first rested service that finds the pool spent gets one
run more. The others cannot take that run in every block, since each must rest first. On CometBFT the proposer marks such limits, under rules 4.

A free first run for every service would undo the pool. A second pool for rested ones would double the time, or cut their batches short when nobody floods.
The cost is one slow run a block at most.

`TestASlowSendThatHasRestedGetsARunBesideAFlood` and `TestR9OneRestedSendMayOverdrawAPoolThatAFloodHasSpent` show it.
