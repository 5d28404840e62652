# Calls in line for a dead peer shut their token out

An independent tester, a model, made 1,500 unary calls a second to a ledger that was down. The token's calls to a sound ledger and its look-ups then got `GATEWAY_FULL`.

Each call kept one of its token's requests while it waited unsaved.

A request that will join a line now counts as a wait for that peer. Beyond that share its calls to the peer are refused at once, and the rest of a batch goes on.

`TestCallsInLineForAPeerLeaveTheirTokenItsRequestsP5` shows it.
