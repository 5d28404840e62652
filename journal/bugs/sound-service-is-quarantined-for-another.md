# A sound service was quarantined for another's fault

An independent tester, a model, had one contract range over a map, so that the number of its calls varied. A sound service's call in the same block was quarantined with it for good, and `doctor` advised skipping that call.

**Cause.** Handlers' calls take their keys from one counter of the block. The sound handler stored its key, so its run differed too, and each service's first run that differs is [blamed](../comparing-results.md).

**Fix.** Validators compare two runs only if both began at the same count. The block's first run that differs always does. To blame only that one would be simpler, but would cost rounds for each faulty call of a block.

**Cost.** A second faulty call behind one whose number of calls varies is found a round later. No block's result changes.

**Left.** A sound run can still differ through something else that an earlier run has used up, as when a window is all but full. That was not staged.

**Test.** `TestASoundServiceIsNotQuarantinedForTheKeysThatAnotherHasTaken`.
