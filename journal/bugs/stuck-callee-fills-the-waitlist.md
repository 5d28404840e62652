# A stuck callee took the whole waitlist, and healthy pairs deadlocked

An independent tester, a model, had a handler on each of two ledgers forward calls to a stuck callee on the other, until backpressure. After a later outage, an unrelated service
that answers each order with two calls had 319 open for 45 s, and moved only as calls stalled. With a stuck callee on one side or none, all ended in 1 s.

[The waitlist](calls-that-call-back-deadlock-after-outage.md) had one bound for its route. A stuck callee's calls never get a place, so they filled it and stayed.
My first guess was that [waitlisting runs of one call](handlers-that-send-one-call-deadlock.md) had caused this. The build before that fails in the same way.

The list is now twice as long, and a callee may hold no more of it than is free, as a service may of a gateway. One callee gets what it got before, and leaves as much again.
Nothing is refused that was taken before. The callee's share of the route keeps the count. This is under rules 4.

Counting by pair needs no new state, but a stuck callee with many lanes would take nearly all. With no bound on the sum, handlers could list calls to any number of names.
Each further stuck callee halves what is left, so several on both sides can still leave too little.

**Cost:** several stuck callees together hold up to twice as many waitlisted calls as before.

`TestR8AStuckCalleeLeavesRoomOnTheWaitlist` was seen to fail without the change.
`TestR8SeveralStuckCalleesLeaveRoomOnTheWaitlist` shows what is left, with six a side, as an expected failure.
