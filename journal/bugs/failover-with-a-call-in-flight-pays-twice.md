# A failover with a call in flight paid twice

An independent tester, a model, crashed a primary just after a trigger's payment had left, and promoted a standby that was behind. The trigger drew another key, and both calls were executed.

The survey looked once, as its term began, and the first call was not yet final. It had also replaced a look at each pair before its first drawn key, which caught a repeat that came later.

A survey first outwaited two final blocks, and the look at each pair came back. That missed [a call that was held up for longer](held-call-outlasts-a-failover.md), whose fix replaces both under rules 6.

`TestACallThatIsNotYetFinalWhenACopyConnectsRaisesADoubt` shows it.
