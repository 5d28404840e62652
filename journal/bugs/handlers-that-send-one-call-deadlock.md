# Handlers that sent one call each still deadlocked after an outage

An independent tester, a model, gave two ledgers two services each. Every `Execute` sent one small call to the same service of its caller's ledger. After an outage in which
apps filled the windows, 236 of 1,040 calls had run in 71 s, and the pairs moved only as calls stalled. Of 113 random patterns of such handlers, 15 deadlocked.

[The waitlist](calls-that-call-back-deadlock-after-outage.md) was only for runs that send more than they get. The others were thought to pass the handlers' sixteenth
around. But a call has four windows. A run may take its place in one service's half of the route and free one in another's, so the room drains out of the window that needs it.
A `Callback` that sends uses that room up too. The first script had one service and equal terms, and showed nothing.

Now any `Execute` that sends has a gain, of one at least, and may be waitlisted under the same conditions. This is under rules 4. All 15 patterns then ended within 3 s.

**Cost:** behind a stuck callee, a handler that forwards calls saves up to one more route's window of calls, or two of bytes, before it waits.

`TestR8HandlersThatSendOneCallToAnotherServiceDoNotDeadlock` was seen to fail without the change.
