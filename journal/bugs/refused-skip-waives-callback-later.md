# An order that was reported as refused waived a callback later

An independent tester, a model, made a callback that answers *not ready* slow on one validator. The others had signed the block and refused the order, so the
command failed. The slow node had recorded it, and proposed it 30 blocks later. The callback was waived, and its payment never made.

An order holds for 4,096 blocks, because the block that replaces a stuck one may lack the call. Nothing ended it sooner.

A node now lets go of an order, on its disk too, when that handler returns in a decided block. It does the same when it takes blocks from other nodes without running
them, since it cannot tell. That also keeps a lagging node from proposing an old order, or refusing others' blocks for one. The command says *not skipped* only when no
node that recorded the order still holds it, and [reads the ledger](skip-is-accepted-after-handler-ran.md) after that.

A node that copies its way past a stuck block may have to be given a new order. A faulty validator could still [keep a signed order](liar-keeps-a-skip-order.md).

`TestAnOrderLapsesOnceItsHandlerMayHaveReturned` fails without the fix.
