# Long calls that had ended held up their service's deals and timers

An independent tester, a model, found it. Of 60,000 long calls with one deadline, nearly all ended early. When the deadline came, that service's deals and timers waited for 47 s.

Each ended call left a gap in its second's list, and each gap took one of a block's turns. A second that was emptied and used again also went into the heap again each time.

Under rules 6, gaps that touch are joined and passed in one step, and a second is in the heap once. That costs up to two writes for a call that ends early. A list that was begun under rules 5 keeps its gaps.
See the stories "gaps in a calendar" and "a second that is often emptied" in `broker/golden`.

Calls that are still pending at their deadline do take turns ahead of the service's later appointments. A calendar for each peer would end that, but every block reads the list of all calendars, which would then grow with the network.
