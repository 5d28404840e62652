# A database's crash stalls a call beside a slow ledger's service

An independent tester, a model, ran two services in one database, one on a ledger with 18 s of finality. After a crash of one second, a sound call to the other service stalled. With 12 s it did not.

**Cause.** A connector's own check for a restore no longer counts towards the stall limit, but its wait for another service's check does.

It is [fixed](calls-stall-while-another-service-is-checked.md), and the tester's script `tconn/crash-stalls-calls-beside-a-slow-ledgers-service` is right.
