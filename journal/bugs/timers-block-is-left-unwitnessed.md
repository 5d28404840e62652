# A timer's block was left with no keeper

An independent tester, a model, found it. A timer saved a call. The ledger was put back, every member answered, and the index was given again.

Only transactions, results, outcomes and verdicts counted as work.

Steps, logs and seals now count too.

`TestOnlyABlockThatDoesWorkIsToBeTold` shows it.
