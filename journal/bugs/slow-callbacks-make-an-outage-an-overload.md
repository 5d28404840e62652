# Slow callbacks make an outage pass for an overload

An independent tester, a model, saw a quiet service refused five seconds into an outage of all relays. It then killed the relay just after 100 receipts had come whose
callbacks took 100 ms each. Of another service's 5,000 calls to that callee, 4,540 were refused because the peer was "answering more slowly than it is called". With
quick callbacks all were saved. The refusals are explicit and may be retried, and nothing is lost.

A gateway knows when an outcome was applied, and not when its receipt came. Nothing should leave a peer's flow during an outage, but these outcomes do, late and
beside a queue that grows. That is how it tells [an overload](../refusing-early.md).

One fix was tried. Such outcomes are all of one old block, so a flow was to count as overloaded only once calls from a later block ended. But a peer that is offered
ten times what it carries also spends ten seconds on one block's calls. In the model its limit came so late that calls waited 135 s, where 4 s are allowed, and three
tests failed. That is worse than the bug, so it was undone.

From outcomes alone the two look alike for as long as it matters. A fix needs the receipt's time in the outcome's event, which changes a block's results, or a read of the
late pairs' counters before a limit is set. Neither was tried. Nothing has changed, so there is no cost.

[Stated backlogs](../stated-backlogs.md) later ended it, since gateways no longer go by outcomes. `TestOutcomesThatTrickleThroughAnOutageAreNoOverloadP5` guards it.
