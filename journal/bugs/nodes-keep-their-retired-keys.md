# Nodes kept their retired keys

An independent tester, a model, rotated four validators on separate machines. All four retired keys stayed on the disks.

Only `admin rotate` deleted keys, on its own machine.

A node now deletes those of its keys that a former set had, once it serves a block of the new set. It waits until it serves, since a later block might seat a key again. It acts once for each rotation, so that an operator can put a key back for a recovery. The cost is that a recovery from before a rotation now always needs that step. Under the systemd units a node's keys are read-only, so the operator must still delete them there. `doctor` and an alert name each until it is gone.

`TestANodeDeletesItsRetiredKeys` in `internal/ops/cli` fails without the fix.
