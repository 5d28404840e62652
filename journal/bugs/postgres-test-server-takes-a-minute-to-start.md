# A test's PostgreSQL server took a minute to start

CI failed `TestPaymentsBalanceThroughRestoresOfEveryKind` once, on a machine with a load of about 300. The test had reached only its first restore, where the backup's server took 55 s of the test's 120 to accept connections.

A server that starts after a crash, or from a backup, syncs each of its thousand files in turn. The other server's log showed 38 ms for each sync.

The tests' servers now start with `fsync` off, and have it on again before a test uses them. The tests kill processes and never the machine, so those syncs decided nothing. No test's limit, workload or seed has changed.
