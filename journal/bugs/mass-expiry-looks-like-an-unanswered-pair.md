# A mass expiry looked like an unanswered pair

A model saw `ferry doctor` report an `unanswered pair` during a mass expiry. That finding blames the callee's worker.

Doctor went by the age of the pair's first call with no receipt. In a backlog every call is old, however fast it clears.

It now watches such a pair for a round trip, and says nothing while the backlog shrinks quickly. The finding can therefore come a round trip later.

`TestABacklogThatIsClearingIsNoUnansweredPair` fails without the fix. The case was not run on real processes.
