# No settlement held over 3,897 committed deals

An independent tester, a model, found it. `settlement sign` refused 4,000, and the survivor's legs stayed locked.

All had to be in the first change, since that closes the routes, and an overdue leg then aborts.

Under rules 6 a change that is filled by 3,900 deals closes nothing. That needs no new field, and the last release never signed so many. Under rules 5, `apply` asks for the upgrade first.

`TestManyCommittedDealsComeBeforeThePartThatClosesTheRoutes` and `TestR29APrefaceLeavesTheRoutesOpenForTheNextPart` show it.
