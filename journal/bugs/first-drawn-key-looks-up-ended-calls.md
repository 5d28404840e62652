# A PostgreSQL pair's first drawn key waits for a look-up of ended calls

Open. An independent tester, a model, found it. A pair had one open long call, and then 150,000 ended calls with their own keys. Its first drawn key held it for 30 to 55 s, with `ferry.problems` empty. Without the long call it took 0.4 s. Nothing is lost.

**Cause.** The pair's mark `checked` in `ferry.explained` moves only after a check, so `askAboutPair` looks up every index from the first pending call on.

**Not fixed**, and no fix was tried. Moving the mark without a check could skip a lost call that was saved after the survey, and a trigger would then pay twice. A fix could skip the indexes that a row of `ferry.calls` holds, but must allow for deleted rows and for a restored ledger that gives an index again.

**Test.** `TestAPairsFirstDrawnKeyWaitsForNoLookUpOfEndedCalls` is expected to fail. It counts the ended calls beyond the mark, and does not time them.
