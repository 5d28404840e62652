# A deferred constraint was checked at once in a trigger on the index

An independent tester, a model, wrote such a trigger, and only 99 of 300 calls ended in 20 s.
Each run of the app's code ends by making all constraints immediate, and a batch of answers shared one transaction.

Each answer now has a transaction of its own. That costs a fence and a commit for each row, with no wait for the disk. The cost was not measured.
`TestATriggerOnTheIndexMayCountOnADeferredConstraint` shows it.
