# `doctor` forgot a dead worker between its calls

An independent tester, a model, let calls to a dead worker expire, and stopped the caller. The advice was to compare clocks. While calls still came, it said that one had waited for 0 s.

Only a held pair named the worker, and its time was that at the head of the pair.

The destination now counts the calls in a row that waited for a worker in vain, even if they are hours apart. Three make a finding that names the worker.

**Cost:** nothing shows that a worker is back until it votes, so the finding lasts until then, or for ten minutes.

`TestADeadWorkerIsNamedAfterItsFewCallsHaveExpired` failed without the fix.
