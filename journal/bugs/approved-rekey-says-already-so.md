# A `rekey` that was approved said that it had changed nothing

An independent tester, a model, found it with real processes. Once the change was made, the old key could no longer read the log, and the command took that for the work of an earlier run.
It now reads the change's height with the new key, at the cost of one reading of the log.

`TestG1ARekeyThatIsApprovedSaysWhenItWasMade` fails without the fix.
