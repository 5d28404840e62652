# Idle streams of early offers cut their gateway off

A tester, a model, opened 1,100 streams with one token. No other token's call was saved. So it was with 1,100 services that each asked for an early verdict.

**Cause.** Each kept a request open at the node, and a link takes 1,024.

**Fix.** A gateway follows each service once, however many listen, and at most 256 at a time. A token can then take no more places than it has services.

**Cost.** Services past that number hear of each call a block later.

**Test.** `TestListenersKeepABoundedNumberOfRequestsOpenAtANode`.
