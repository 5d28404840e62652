# A loader's row never left

An independent tester, a model, inserted a payment with `session_replication_role` set to `replica`. That skips triggers, so the row stayed open with
no sign.

Both triggers now run in that mode too, except in a logical copy, which is given the outbox as well. The upgrade reports earlier such rows, and does
not send them.
`TestARowOfALoaderThatSkipsTriggersLeaves` shows it.
