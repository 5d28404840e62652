# Deals counted on no route at their source

An independent tester, a model, had twelve deals refused in a row, and `doctor` found nothing. The console showed six deals and one call as one call.

The source counted a deal for no peer, since any leg may have ended it. `doctor` preferred the source's counts if there were any, and so hid the destination's.

A deal now counts on each leg's route. Its reason goes to the legs that refused or had not voted, and the others count as cancelled. `doctor` looks at both ends' streaks.

`TestDoctorFindsThatEveryDealIsRolledBack` and `TestADealCountsOnEachLegsRouteAndBlamesOnlyTheLegsThatEndedIt` failed without the fix.
