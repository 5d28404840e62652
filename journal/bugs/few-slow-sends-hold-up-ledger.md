# A few slow `Send` handlers were never limited

An independent tester, a model, had seven apps each keep one call in a `Send` of 150 ms. Blocks of 200 ms took 600, and nothing was refused. Twelve apps were limited.

A limit on `Send` refuses calls, so it wants eight long runs as proof, and the count began again in each block.

The proof now carries over from a block in which most of the runs were long. A quick handler that is paused once in each block still proves nothing.
`TestASlowSendWithOneCallInEachBlockIsLimited` has both, and fails without the fix.
