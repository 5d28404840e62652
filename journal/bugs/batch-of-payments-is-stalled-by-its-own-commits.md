# A batch's own commits stalled the next payment

An independent tester, a model, paid 2,500 times on one pair whose `commit` takes 20 ms, and once more soon after. That call stalled, since a pair
voted on nothing while its verdicts were a second behind.

In both connectors such a pair now takes one call for every three verdicts. A call has two at most, so the backlog still shrinks.
`TestACallDoesNotWaitForAllItsPairsCommits` shows it.
