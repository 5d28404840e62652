# One gateway's wrong clock swept fresh uploads

**Found by** an independent tester, a model.

**How it showed.** A gateway started two days ahead, and had an upload of a few seconds erased for good.

**Cause.** The sweep compared that gateway's clock with the store's date.

**Fix.** A day must have passed by the gateway's clock, the ledger's and the store's. A gateway that sees its own clock leap sweeps no upload for a day. If the store dates an upload before the ledger's time, the upload notes the ledger's. On one machine all three are the same clock, so under rules 8 the ledger also refuses every sweep for a day after an hour or more that it [did not see pass](../lived-time.md). Such a clock can still cost an upload that was cut its parts.

**Test.** `TestNoOneClockEndsAnUploadsDay`, `TestAStoresClockThatWasBehindDoesNotAgeAnUpload` and `TestA5NoUploadIsSweptOnADayThatNobodySawPass`.
