# A trigger's row and the survey waited for each other

A developer found it by reading, and an independent tester on real processes. Both were models. After a crash of the server, a new copy looked up a row with a drawn key, whose call was still on its way. It found none, and kept the row back for the survey.
The call was then saved, so the survey waited for that row's answer. No trigger's call left until the connector restarted.

**Cause.** A line looked its rows up only once for each doubt. For the same reason it could take a row that was entered by hand for one that had never been lost.

**Fix.** Only a look-up after the survey's own look counts for good. A line that looked earlier looks again.
A tester, a model, found that this left a doubt for a row that was entered by hand and cancelled before that look. The withdrawal of its key now ends that doubt.

**Test.** `TestARowWhoseCallIsSavedAsACopyConnectsGetsItsIndex` and `TestARowThatIsCancelledBeforeItLeavesRaisesNoDoubt`.
