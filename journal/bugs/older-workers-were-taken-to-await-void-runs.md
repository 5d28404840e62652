# Workers of the last release were taken to wait for void runs

A tester, a model, ran the last release's Go client against a new gateway. After a cancel, another lane's call stalled with 12 s in `Vote`. A second hung call on one pair never stalled at all.

[An earlier fix](call-stalls-behind-a-void-vote.md) read `in_parts` as a promise to wait for void runs. That field was released without this meaning, and those workers begin the pair's next run at once. So the gateway timed a run that had no hand, in place of the one that had.

The promise now has a field of its own, `awaits_void`. A worker that leaves it out has its hands counted as in the last release.

`TestAWorkerThatDoesNotWaitForVoidRunsHasEachCallTimedW6` fails without the fix.
