# Disks that fail, hang or vanish

## The problem

Three reproductions against 7ef977a, each on real processes.

| Fault | What happened |
|---|---|
| For three seconds two validators cannot extend CometBFT's log | Both stay up, with `/readyz` at 200, and never vote again. The ledger halts. |
| One sync of the block log never returns | The node falls behind for good, while its peers count four signers. |
| The stores are deleted under all four nodes | Calls are confirmed for as long as the nodes run. A restart loses them. |

The first took reading to explain. CometBFT writes its log through a `bufio.Writer`, which keeps its first error. Before
each vote it flushes, gets that error again, logs "failed signing vote" and goes on. Only a failed write of the node's own
vote panics, and a node that cannot flush never gets that far. So whether it exited depended on the moment.

## The log

| Option | Verdict |
|---|---|
| Look for CometBFT's error line in our logger, and exit | Five lines, but it rests on the wording of a message. Not built. |
| Exit when a node that should vote has not for a while | Cannot tell a broken log from a slow handler. Not built. |
| Give CometBFT another `consensus.WAL` | Chosen. |

The interface is public and `OnStart` keeps a writer that it finds, but the field is not exported, so one line of reflection
sets it. The code already reached into that field, to stop goroutines that the stock writer leaks. That hack is gone, and so is
the restart of the state machine every 256 heights, which only kept the log short.

Owning the writer also settles when it syncs. The stock one syncs before and after each own vote and at the end of a height:
five times a block, seven on the proposer, each of a growing file. What a restart needs is the lock, which is made by a precommit. So ours
syncs before a precommit, and before any signature of a later round, and overwrites the file in place at each height. That is
one sync in the usual block. In a profile of `consortium-small` at 7ef977a, the stock writer's syncs were 1.9% of the validators' samples.

The encoding and the file's name are unchanged, so a node keeps its lock across an upgrade, and across a return to the older binary.

## The hang

Pebble ships a disk health checker, which was the first guess. It gives files from `OpenReadWrite` a callback that does nothing, and those
are the watermark, the last signature and the recent blocks. It also keeps a goroutine for each file. So `internal/storage/stall` is our own.

Exiting on a stall is the usual answer. It fits badly here: validators that share a starved disk would all exit at once, and a process with
a thread in an uninterruptible sync does not exit anyway. Cancelling the run closes the ports at once, which is all that peers and
clients need, and the process already knew how to start a run afresh. So the node comes back by itself.

## The deletion

After each block's sync the store looks up its log file, its `format` file and its `state` directory by name: three `stat` calls. A periodic
check would leave a window in which calls are confirmed and lost. It does not look at each of Pebble's tables, so the loss of one of those
shows only when it is next opened.

## The index of the history

On a full or deleted disk the audit's nodes stopped working and never exited: closing the index waited for a flush that Pebble retries at once and for ever,
and one node logged 1,478,491 lines in 78 s. Pebble's error hook now spaces the attempts and ends every wait. Its write stalls are off, since nothing can end one.
