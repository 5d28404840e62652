# After an upgrade during a rest, `doctor` printed a skip that matched nothing

An independent tester, a model, ran `admin upgrade` while a `Callback` rested under rules 5. The skip that `doctor` printed had no mark, and under rules 6 every such run has one. So it skipped nothing, and a second was needed.

A run's mark cannot be known before it runs under rules 6. A node now forgets a suspect with no mark once the rules are raised, and learns the mark when the handler hangs again.
That still stops the ledger for 10 s, but `doctor` no longer gives a wrong command. To let an order with no mark match would bring back the skip of an innocent call. See `TestR23ASuspectWithNoMarkIsForgottenOnceItsRunsHaveOne`.
