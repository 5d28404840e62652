# A wait for an ack stalled calls that a worker was never offered

A tester, a model, stopped the relay while large results filled a route's window, and restarted the worker meanwhile. Seven calls stalled as soon as the relay was back.

A gateway offers a pair that awaits an ack to no new shift, but the ledger let its stall limit run. That keeps a busy route from restarting the limit for ever.

Under rules 6 such a wait takes one of the call's three [renewals](../renewals.md) once the limit is half used. The limit then begins with the ack. After a shorter wait, the gateway has half a limit in which to offer the call.

`TestACallHasAWholeStallLimitAfterALongWaitForAnAckW6` in `broker` fails without the fix.
