# Large results kept a settlement from being drafted

An independent tester, a model, found it. Behind one pending call, 900 results of 20 KiB made `peer calls` and `settlement draft` fail for good.

They looked up a thousand calls at a time, whatever the size of the answer.

They now ask for half as many after each such refusal. They still read every call since the first pending one.

`TestLargeResultsBehindAPendingCallStopNoDraft` shows it.
