# Killing a node ended a rest, and halted its ledger for two minutes

An independent tester, a model, killed and restarted a node while one of its services [rested](../resting.md). The ledger then made no block for two minutes.

A killed process leaves no stack, so the next one took it for the operator's restart, which releases a suspect and waits that long for it. A node that is asked to stop now says so, by emptying its crash report.
Any other end keeps the suspects, and the inputs of fatal queries too. An orderly restart still costs the two minutes, since it is the way to let a slow handler finish.

`TestARestOutlastsAKill` shows it.
