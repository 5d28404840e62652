# A row behind a doubt never got the outcome of its call

An independent tester, a model, twice saw a replay that had not ended, in about 30 runs with many restores. The next event was the outcome of its pair's last call. In one run there were doubts.
A developer, a model, then found one way to that state by reading.

**Cause.** A row that had no call was kept back behind a doubt, and not looked up again while that lasted. If an earlier attempt saved its call after all, the outcome waited for the row's answer, and so did its pair and any replay.
No fence bars such an attempt under the app's key, or under rules 5.

**Fix.** A line in doubt sifts its rows again when its pair's next outcome is that of a row which it has kept back.

**Not shown.** This need not be what the tester saw, whose keys were drawn. In the other run no doubt showed, and the check came after 50 s.
In 26 more runs without this fix, no replay stood still for 10 s, and one took 50 s on a busy machine.

**Test.** `TestARowBehindADoubtGetsTheOutcomeOfACallThatIsSavedLate`.
