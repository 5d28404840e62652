# A skip of a rested Send said "not skipped yet" for ever

An independent tester, a model, ran the `ferry admin skip` that doctor printed for a `Send` whose service [rested](../resting.md). The rest ended, but the command kept failing, and the runbook says to do nothing else meanwhile.

It waited for a block that skipped the call. A resting ledger refuses an app's call, so once the app has given up there is no call to skip.
A node now answers an order with whether it is in force and the work runs again. When a quorum has said so for 5 s and the call has not come, the command says that it is not saved, and succeeds. With `--json` its height is then 0.

`TestTheAdminEndsTheRestOfASendThatNobodyRepeats` shows it.
