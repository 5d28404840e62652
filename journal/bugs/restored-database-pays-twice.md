# A restored database paid a fee twice

An independent tester, a model, restored a base backup whose trigger on outcomes pays a fee. The fee was paid twice and debited once. The trigger ran
again, and its row got another random key.

While the connector runs the app's code, a default key now comes from the event, its step and a count. A setting of the transaction holds the count,
so it goes back with a savepoint. Such keys have no time in front, and spread over the index. Events that the fifth release applied keep their random
keys, so a backup from before the upgrade can still repeat their calls, and the first calls then show as strays.
`TestCodeThatRunsAgainAfterARestoreMakesNoSecondCall` and `TestPaymentsBalanceThroughRestoresOfEveryKind` show it.
