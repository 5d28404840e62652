# The network file and the doctor

## A genesis that does not move

The network file gives each ledger its genesis, and also changes while the network runs: relays join and leave,
ledgers join, validators rotate. A CometBFT validator that comes back with an empty disk derives its genesis again, and
must get the same bytes as on the first day. This came from reading the two requirements side by side, not from a failure.

| Option | Verdict |
|---|---|
| Derive it from the file as it is now | Wrong after the first added relay. |
| Save the genesis beside the keys at first start | A backup of the keys made at `init` lacks it, and so does a new node. Not built. |
| Number each change, and never take anything out of the file | Chosen. `TestChangesLeaveEveryGenesisAlone` holds it. |

The first flow for joining had the newcomer copy one member's network file. Its test passed, because the only rotation
before the join was that same member's. Any other member's rotation would have been missing from the copy, leaving the
newcomer with a stale trust root; and one member would have vouched for everybody's keys. Now each member exports its
own present entry, and the newcomer assembles its file as a founder does.

## Stuck, or only on its way

The first idea for `doctor` was one read, and a finding for any route whose oldest unacked segment is old. That is wrong
by design: an ack rides on other traffic, so a quiet, healthy route keeps its last segment unacked for ever. Comparing
block times with the operator's clock is wrong too, since ledgers' clocks need not agree.

So `doctor` notes what waits in its first snapshot, with a mark of progress for each (a height, a cursor, a count of
receipts), and looks again until each mark has moved or has stood for longer than that ledger's block time explains. A
healthy network is cleared in about one block. The same code takes the console's endless series of snapshots.

With one member's key alone, a stalled contract at the peer and a lost relay look the same: calls are open and no
receipt comes. `doctor` says that, as an *unanswered route*, and does not guess.

Measured once on an idle network of 60 ledgers with 1 s blocks and 300 relays
(`ferry init --ledgers l:60 --relays 300 --block-ms 1000`), on 32 cores shared with other work:

| Command | Wall time |
|---|---|
| `init` | 1.5 s |
| `up`, until all 420 processes are ready | 4.1 s |
| `status`, three runs | 279, 249, 215 ms |
| `trace`, three runs | 194, 194, 182 ms |
| `doctor`, three runs | 1,268, 1,285, 1,248 ms |
| Ctrl-C, until all have stopped | 0.8 s |

## A hang that no single package showed

The first run of the demo passed every check and then hung while closing its client. Cancelling the context of a
two-way stream does not wake `Receive` while net/http waits for more of the request body. Package `rpc` now closes the
body for every stream.
