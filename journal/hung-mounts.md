# Nodes beside an archive whose mount hangs

A storm had once seen a node ignore `SIGTERM` there. A model ran two ledgers of four validators with their archive on `bindfs`, paused that, and stopped all the nodes, twelve times.

Four of the 96 stops left a process behind, and the rest took under 0.5 s. In each of the four the first thread had exited, and one other was in the kernel's `request_wait_answer`.
FUSE lets nothing interrupt a request that its server has read, so `SIGKILL` changed nothing either. A new process of the same node started beside each, since the old one had closed its files and ports.

A node that gets only `SIGKILL` at such a moment closes nothing, and its successor exited, in the one such case. Only a separate process for the archive's files could avoid that. It was not built, since a bucket has no such fault.
`TestANodeThatIsKilledBesideAHungMountStartsAgain` shows it. That takes root and `/dev/fuse`, so CI does not run it: give `-mounts` to `go test ./harness/sites`.

With off-site blocks declined, the other five validators that were killed were ready again in 0.6 to 1.0 s while the mount hung. Three of them had lost their data.

A thread with a table of files of its own was weighed later, since the ports and locks would then close without it. It was not built. Go's runtime uses its poller's descriptors from any thread, and may close a file from another.
