# A reseat from a machine that gets no seat never starts

A developer's test of dismissals found it. It is open.

The order seated one validator, and the restore ran only on another machine, as the manual allows when that has the latest data. The new validator took the generation from that node, and never copied its block.
It and the gateway went on waiting for three of the four former validators to show that they were in office. Why they do not go by the network file's new set has not been traced.

Nothing is lost, and the ledger starts once the restore has run on the new validator's machine too. `TestAReseatFromAMachineThatGetsNoSeatStarts` shows both.
