# Calls were abandoned before the timers that were to complete them

A tester, a model, found this regression in [the calendars for each peer](pending-calls-delay-timers.md). 30,000 long calls had one deadline, and each had a timer that
completed it 2 s earlier. A third of them expired, where rules 5 execute all. Once a block was crowded the calendars took turns, whatever their seconds.

A peer's calendar now gives its turn to the service's own while that has an earlier second, or the same. `TestL6NoCallIsAbandonedBeforeAnEarlierTimerInACrowdedBlock` shows it.

The same tester found the first fix incomplete. A service whose `Abandon` takes a millisecond is limited before it can crowd a block, so its timers were still 28 s late.
A limited service's calendars now take turns from the start. `TestL6ASlowServicesPendingCallsDelayNoTimer` shows it.
