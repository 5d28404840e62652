# Lines that shared deals never drained

An independent tester, a model, gave a new gateway one batch of 6,000 calls and deals for two ledgers. It took 20.5 s and 652 were refused, where 0.7.0 took 0.3 s. After an outage such a load never caught up.

A line whose head was a deal stood until the next turn, even if the deal's other line then moved. So a turn passed only a few deals.

A call that leaves now brings all of its lines back into the turn, which ends only when none can move. The batch takes 1.0 s, and none is refused.

`TestOneTurnEmptiesLinesThatShareDealsC40` shows it.
