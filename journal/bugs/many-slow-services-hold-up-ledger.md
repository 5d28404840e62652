# Sixty slow services each had a run in every block

An independent tester, a model, gave a CometBFT ledger 60 services whose `Execute` takes 40 ms. Blocks of 0.5 s took 3.2.

A proposer divided the share among the slow services, and a limit cannot be less than one run.

Under rules 4 a limit also says what one run costs of a pool, and the broker stops all of a pool's work once that is spent. Services that had a run go behind those that had none.
Services that were never timed have a pool of their own, so slow ones cannot keep a new quick one waiting.

Resting services in turn was the first plan. But a proposer does not know which have work waiting, so idle ones would have taken the turns.

A ledger with over 2,048 services gets no pools, since the limits would not fit a proposal. `TestR9ServicesTakeTurnsAtAPoolHoweverManyPairsEachHas` and
`TestSlowServicesShareAPoolFromRules4` fail without the fix.
