# A source sealed twelve times the intake rate

An independent tester, a model, sent calls of 250 KB where the rate allowed 20 KB a block. The source sealed one in every block. The destination held it to the rate, first in, first out,
and another pair's small call expired behind them.

A block always sealed at least one message, and forgot the excess. A rate of messages under one a block had the same fault.

Under rules 4 the excess is a debt, in time, which the route's next blocks repay before they seal more. The backlog then waits at the source, where pairs take turns. It costs a read for each busy route
and block. `TestR9ARouteRepaysWhatItSealsBeyondTheIntakeRate` fails without it.
