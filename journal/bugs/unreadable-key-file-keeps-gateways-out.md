# A key file that validators could not read kept every gateway from starting

An independent tester, a model, made keys for a later rotation on two of four validators, with a mode that nodes refuse. Both warned and went on signing,
and the ledger made blocks, but a gateway that restarted never answered. One such node was enough beside a validator that was down. The third release had no such fault.

[A gateway that starts](liar-hides-last-block.md) counts the validators that prove their keys. A node read its directory afresh for that, and answered with
the error if any file failed. That had mattered only to the admin's commands.

A node now proves the keys that it can read, and the one with which it signs. Dropping the error alone would have missed a key whose file has gone since the node started.

`TestAValidatorThatSignsCountsForAGatewayWhateverItsKeyFiles` shows both.
