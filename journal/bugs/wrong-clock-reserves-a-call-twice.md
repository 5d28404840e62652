# A wrong clock had a call reserved twice

A tester, a model, found it by reading. The PostgreSQL connector releases an early offer whose call has not arrived by its deadline. With the ledger's clock ahead, it released a sound call that was 10 s late, and `reserve` ran again once the clock was right and the call came.

**Cause.** "A call that is past its deadline is never offered again" holds only while no clock falls.

**Fix.** The release leaves a record of the call's index and deadline, and an offer that matches one is refused. So `reserve` runs once whatever the clocks say.
The release also waits for the database's clock, so one wrong clock costs no call.

**Cost.** A look-up in a table that is nearly always empty, for each call that is reserved.

**Tests.** `TestReserveRunsOnceForAnEarlyOfferThatWasGivenUpTooSoonW7` and `TestALedgersClockAloneReleasesNoEarlyOfferW7`.
