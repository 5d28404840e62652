# Handlers that called back deadlocked while terms were being raised

An independent tester, a model, ran `peer raise --accept` on each ledger and not yet `--send`, and then let apps fill the windows in an outage. Of 900 calls, 896 were open after 70 s.

[The room kept for handlers, and the waitlist](calls-that-call-back-deadlock-after-outage.md), are for a handler whose caller's window is nearly full. A ledger judged that by the terms that
it accepts. Its peer was still held by the former ones, so no window ever looked full. [The reserve](raised-accept-lets-stuck-callee-take-reserve.md) had the same mistake.

Nothing tells a ledger what its peer sends by, and that may be anything between the two. So under rules 4 a raise keeps the former windows in the route's record,
and they grow to the most that the peer has had open since (`broker/raised.go`). The peer's windows are never smaller than those. After a raise, handlers may
therefore get the kept room and the waitlist sooner than they need to.

Taking the lesser of the two directions' terms needs no state, but says nothing of a peer whose terms differ from this ledger's.
A raise made before rules 4 is not remembered, so its `--send` is still needed.

`TestR8HandlersThatCallBackDoNotDeadlockWhileTermsAreRaised` fails without the change. The tester's case now ends in 2 s.
It costs no speed.

## What remains

`TestR8HandlersThatCallBackDoNotDeadlockAfterARaiseUnderOlderRules` shows the raise that came before rules 4, as an expected failure.

One fix was built and taken out. As a ledger takes up rules 4, it forgot the sizes of all its peers' windows, and learnt them again from what each has open. The test then passed. But every upgraded
ledger, raised or not, would hand out the kept room and the waitlist from its first calls on, and the digests of rules 4 changed for the stories that upgrade. What that does to the reserve was not tested.
