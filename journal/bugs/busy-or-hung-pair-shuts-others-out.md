# A busy or hung pair shut others out

An independent tester, a model, found three ways in which the calls open on one or two pairs had sound calls on other pairs refused. No release had this bug. [Scouts](../scouts.md) has the cases, the cause and the cost.

`TestAPairThatMeetsNoQueuePassesAFlowWithNoRoomP5` shows the fix.
