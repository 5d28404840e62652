# A reseated peer blocked every retirement

An independent tester, a model, ran `member retire` after a peer had been reseated. It waited for that peer for ever.

Commands followed a peer from the validators in the network file, from which no rotation leads to reseated ones.

Retirements, records and `member approvals` now start from the validators that the own ledger trusts. That costs one more question.

`TestAPeerIsAskedUnderTheValidatorsThatTheLedgerTrusts` in `internal/ops/cli` fails without the fix.
