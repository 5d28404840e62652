# A locked account held up pairs that did not need it

An independent tester, a model, locked an account that 512 pairs paid. Calls to another account expired. Each failing pair kept one of 256 hands, and
each of its runs kept any connection for 2 s.

A pair's failure now lasts from run to run, and the wait for a lock is divided among the pairs that want the connection. When pairs that are held up
have half of the hands, the connector joins again with 4,096, which is all that a gateway allows. Meanwhile the calls of a slow service can stall
sooner.
`TestMoreFailingPairsThanHandsHoldUpNoOther` shows it.
