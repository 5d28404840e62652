# An exception with a code of its own stalled its pair

An independent tester, a model, raised `BK001` in `reserve`. It was run again until the call stalled, since only a few classes of code refused a call.

The list now names the classes that are worth another try. Of those, only conflicts, locks, resources and cancels are tried again if the app itself
raised them.
`TestAnExceptionOfReservesOwnRefusesTheCallWhateverItsCode` shows it.
