# Nodes beside an archive whose mount hangs

A storm had once seen a node ignore `SIGTERM` there. A model ran two ledgers of four validators with their archive on `bindfs`, paused that, and stopped all the nodes, twelve times.

Four of the 96 stops left a process behind, and the rest took under 0.5 s. In each of the four the first thread had exited, and one other was in the kernel's `request_wait_answer`.
FUSE lets nothing interrupt a request that its server has read, so `SIGKILL` changed nothing either. A new process of the same node started beside each, since the old one had closed its files and ports.

A node that gets only `SIGKILL` at such a moment closes nothing, and its successor exited, in the one such case. Only a separate process for the archive's files could avoid that. It was not built, since a bucket has no such fault.
`TestANodeThatIsKilledBesideAHungMountStartsAgain` shows it. That takes root and `/dev/fuse`, so CI does not run it: give `-mounts` to `go test ./harness/sites`.

With off-site blocks declined, the other five validators that were killed were ready again in 0.6 to 1.0 s while the mount hung. Three of them had lost their data.

## A table of its own

The process keeps its ports because that thread shares its table of descriptors. [An experiment](../experiments/own-descriptors/README.md) gives each operation on a directory a thread with its own table, by `close_range`.
It keeps only the standard streams and the two descriptors of Go's poller, and the thread ends with the operation. So the guess above was wrong: it takes no separate process. With the patch the test's successor starts, and without it that exits within a second.

It was not taken, since it risks data to end a halt that a bucket never has.

- The same number then names different files on different threads. If one file were ever leaked there, its finalizer would close a stranger's descriptor in the main table, beside the store's files.
- Code that looks harmless can use a descriptor of the process. Under `go test`, package `os` logs each name that it opens, and the archive's tests failed on that. The patch is off there, so most tests would not run it.
- Each operation starts a thread, which took about 0.1 ms on a busy machine.
