# A quiet ledger's timers stood still once its clock was put right

A model found it on a CometBFT ledger whose clock was an hour ahead. After the correction a timer of 40 s had not fired in 100 s, and no block was made.

**Cause.** A ledger that is ahead keeps making blocks while it has an appointment, but it knows that it is ahead only from a block. Until then the node's alarm waited for the machine's clock to reach the old time.

**Fix.** The alarm also rings while the machine's clock is over 30 s behind the last block's, for one minute at most. That is longer than a node doubts a jump, so a block then has the fallen clock.

**Cost.** A node whose own clock is slow has its ledger make a minute of blocks, once. A fall is noticed within a minute, and timers are late by as much.

**Test.** `TestR24AnAlarmRingsForAWhileOnceTheClockHasFallen`.
