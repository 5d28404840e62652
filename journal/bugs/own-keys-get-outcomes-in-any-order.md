# After a restore, rows with the app's keys got their outcomes in any order

This was left open by [the fix for default keys](failover-writes-outcomes-out-of-order.md), whose bug a tester, a model, had found. A trigger made payments under keys of its own, and a failover lost their rows. Their outcomes were written out of order, and no problem showed.

**Cause.** Only an outcome with a drawn key began a replay, and only such a row could be a `disorder`. The others became strays, whose problem ended when their rows came.
A term also took its outcomes before its past rollbacks, so a row that `release` made could come late.

**Fix.** Any outcome with no row begins a replay, unless its key is the random default, which code cannot get. Outcomes wait for all past verdicts. During a replay a look-up answers each row, so none waits for a block.
Each stray that a later outcome has passed is a `disorder` when its row comes, whoever enters it. The connector cannot tell an operator from a program that tries again.

**Cost.** Lost rows that the app itself entered under its own keys now begin a replay too, in which the service reserves nothing. An operator who enters such a row late has a problem to read and delete.

**Tests.** `TestOutcomesOfRowsThatAreMadeAgainUnderTheAppsKeysKeepTheirOrder`, `TestARowThatIsMadeAgainTooLateUnderTheAppsKeyIsAProblem`, `TestARowThatAReleaseMakesAgainHasItsOutcomeInTurn`,
`TestLostRowsThatTheAppEntersAreAProblemOnlyOutOfOrder` and `TestAReplayOfRowsWithTheAppsKeysWaitsForNoBlock`.
As an expected failure, the first had its trigger wait without end for the wrong order, which no fix could pass. It now waits 3 s.
