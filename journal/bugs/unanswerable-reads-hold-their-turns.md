# Look-ups that could not be answered kept others out

An independent tester, a model, cut a site's power while another member was down. The ledger then denies no key. A gateway tried each such look-up for 3 s, and held one of the token's 64 turns all that time. The connector's check, which would have ended those look-ups, starved behind them. No release had this bug.

A read now holds a turn only for each try. The refusal also names the cold start, where it said that the ledger could not be reached. `TestAReadThatWaitsToTryAgainHoldsNoTurn` shows it.
