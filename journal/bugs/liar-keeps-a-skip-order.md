# A faulty validator could use an order after the command said no

A model saw it while fixing [the order that was reported as refused](refused-skip-waives-callback-later.md). Every node sees the signed order, even one that refuses it. When the sound nodes
had let go of it, `admin skip` said that nothing was skipped, and a faulty validator could still propose it for 4,096 blocks. A callback that had been not ready was then waived, and its payment never made.

The command took the nodes' refusals for the ledger's word. From rules 4 it first has the ledger make the order void, reads up to that block, and only then says no. The registry lists void orders until
they are out of reach. If that block does not come in 10 s, or under rules 3, it says *not skipped yet*, until the call has got past the handler or the order is out of reach. Under rules 2 it signs no order,
which an upgrade could have brought to life.

The first idea was for the broker to drop an order once its handler has returned. A declined `Send` and a call that has yet to come leave nothing in the state to show that, and each retry of a held pair would
have had to write. One height below which all orders are void would take a sound order along with a mistyped one.

The command at first read the rules from the registry, and so gave up just after an upgrade that began with the next block. Its test failed now and then for that. It now lets the ledger refuse the change.

The cost is one admin change for each refused order.

`TestR23AnOrderThatALiarKeptWaivesNothing` shows the ledger's part, and `TestTheCommandSaysNoOnlyOfAnOrderThatNoValidatorCanUse` the command's.
