# Many pending calls that ended together delayed their service's timers and deals

A tester, a model, gave a million long calls one deadline. A block abandons 5,000, and the service's timers and legs waited behind them all.

A service had one calendar, which was worked through in order. Under rules 6 each peer's pending calls have a calendar of their own at the service,
and so have its legs. A flag in a call's record says where its appointment is, so those of rules 5 stay where they were.

Letting the calendars simply take turns would have changed the order after every outage: a call could be abandoned before the timer that was due
earlier to complete it. So they go by their seconds until half of the appointments' steps or bytes are used, and take turns only after that.
The cost is a longer record of the schedule, with an entry for each service and peer that has a pending call.

`TestL6OnePeersPendingCallsDelayNoTimer` showed it, and `TestL6AppointmentsThatFellDueInAnOutageKeepTheirOrder` guards the order. The story
"timer behind pending calls" pins both rules.
