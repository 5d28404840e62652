# The Python example's worker was called stuck after a restart

An independent tester, a model, restarted it within 5 s of its last report. `doctor` called it stuck until its next call.

It reported its cursor only after a new verdict, and only once, though that cursor might be inside a block.

It now reports at its start, and again until its cursor has passed the block.

`TestARestartedWorkerReportsWhatItHasApplied` failed without the fix.
