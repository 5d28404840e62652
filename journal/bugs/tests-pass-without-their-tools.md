# Tests passed in CI by skipping when their tool was missing

A tester, a model, found that the tests of buckets, PostgreSQL, the models, the alerts and the browser skip without their programs. A broken
install would have left CI green. They now ask through `internal/testkit/need`, which fails where `FERRY_NO_SKIPS` is set, and `.ci/run` sets it.
`TestAMissingToolFailsOnlyWhereNothingMayBeSkipped` shows both cases.
