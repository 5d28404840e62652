# Kept lots passed a slow call from copy to copy until it stalled

An independent tester, a model, tried [kept lots](../renewals.md#kept-lots) before their release. Four shared copies with a concurrency of 2 got 16 calls a second, of which 7% took 2 s, and one call of 20 s. The stall limit was 30 s.
In 3 of 10 runs that call stalled, and in 4 more it was begun 3 to 9 times. Under a steadier load it was begun a dozen times, and had no outcome after 140 s. Before kept lots it was executed in 21 s.

A copy whose `Keep` ended took the lowest lots of the richest copies, and not those that it had lent. A copy with a slow call and a free hand kept nothing, so it lost that call's lot each time.

This was their second regression, so kept lots are undone. The cost is that a slow call again holds up its heir's other pairs.

`TestABusySpellOfOneCopyMovesNoLotW5` in `internal/gateway/offer` fails with kept lots.
