# A block that is nearly empty counts as crowded

CI found it. The audit said that a stuck call had held its pair for 2,200 ms under a limit of 2,000, in block 157 of a CometBFT ledger, just after the relays had come back.

A build that logged each block showed the cause in its first run, at block 156: 153 of 20,000 steps, and crowded, because the proposer named a peer whose delivery had waited through two blocks.
The clock for an absent worker then counted 25 ms of the next 200. The first guess, that the blocks were really full, was wrong. A waiting delivery says nothing of votes, since the mempool gives those room first.

The ledger and the judge now state one rule. **For a call that no gateway times, a block counts for one interval and 250 ms at most, and for an eighth of that if the block before was three quarters full.**

The judge was read by a model that had not written it. It was too lax in two ways, and too strict in three:

| It did | It does |
|---|---|
| Excuse the time after a block that it saw a quarter full | Half full. It cannot see votes and resends, and sees no bytes. |
| Excuse all of a late block's delay | All but 250 ms |
| Take the median gap for the interval, which is too long on a starved machine | The tenth percentile |
| Excuse late or crowded time, whichever was more | Both, as the ledger does |
| Excuse nothing once a call's tries were spent | What the ledger does |

Reading found one more way to outlast the limit. If a new copy's vote on another pair landed before its gateway's report of the try, the limit began again twice and was counted once. A second report of one try now does nothing.

The fix costs nothing. `TestOnlyBlocksThatAreThreeQuartersFullExcuseAnAbsentWorkerW6` and `TestOneTryBeginsTheLimitAgainOnlyOnceW6` in `broker` show it.
