# `doctor` blamed a sound worker after a large call

An independent tester, a model, gave each of 60 Go workers one call of 200,000 bytes. `doctor` called 11 of them stuck, until their next call.

A large verdict's response ends inside its block, and the worker reported that cursor. The response that passed the block had no decisions, so it was never reported.

The worker now also reports the cursor that follows one inside a block. That costs at most one more report.

`TestAWorkerReportsPassingABlockThatItHadAppliedInPart` in `client` fails without the fix.
