# A zero byte in any result stopped the Python caller for good

An independent tester, a model, made one call whose result had a zero byte. `caller.py` exited at that outcome at every start, since PostgreSQL's `jsonb` takes no zero.

Such a result is now stored as its JSON text, which loses nothing. A key with a zero byte had the same effect, and is passed over, since no row can have it.
Results of `0`, `false` or plain bytes were stored as null, and are now kept. This costs nothing.

`TestTheCallerOutlivesOutcomesThatPostgreSQLCannotHold` shows it.
