# A peer's JSON broke backups, and its errors halted the connector

An independent tester, a model, answered a call with 81 KB of numbers like `1e131071`, which `jsonb` prints in full. `pg_dump` then failed. As
payloads, such numbers were quoted in errors, and 1.2 GB of problems failed every heartbeat.

JSON whose numbers print over 64 times as long as it is now counts as bytes, and a problem keeps 1,000 characters. The upgrade mends stored results
and problems. It leaves an open call's payload alone, since `commit` must see what `reserve` saw.
`TestWhatAPeerSendsDoesNotSwellInTheDatabase` and `TestTheReleasedSchemaIsMendedWithWorkInEveryQueue` show it.
