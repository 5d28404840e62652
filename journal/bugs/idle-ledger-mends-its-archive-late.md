# An idle ledger mended its archive up to ten minutes late

The fifth release [admitted it](../admitted-bugs.md), and a model reproduced it on real processes. Without off-site blocks, a call was confirmed while the archive was away, and the nodes were restarted, which lost the copies that waited.
The archive returned to an idle ledger, and went on lacking the call. A loss of the site would then have cost it.

Only a block began a checkpoint, and nothing asked for one. A validator that has started or dropped a copy now looks at the archive every 3 s until it has seen it whole. If that answers and has a gap, the validator asks for a block. After three such blocks its waits double, up to 13 minutes.

**Cost:** a few empty blocks, and a request every 3 s from each such validator during an outage.

A checkpoint needs the signatures of over a third of the validators. So if fewer have been restarted, and the others that write copies are down, the rest still join in only at their next survey, within ten minutes. That case was not run.

`TestAnIdleLedgerMendsItsArchiveWhenThatReturns` fails without the fix.
