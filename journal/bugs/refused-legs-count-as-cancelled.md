# Deferred legs that were refused counted as cancelled

An independent tester, a model, failed twelve inspections of deferred legs. The metrics said `cancelled`, which neither `doctor` nor the alert counts.

The tally took every leg that had been pending for one that had prepared.

A leg keeps its verdict's reason. Only one that the legs gave up together counts as cancelled.

`TestADeferredLegKeepsItsOwnReasonUnlessItsDealWasCalledOff` failed without the fix.
