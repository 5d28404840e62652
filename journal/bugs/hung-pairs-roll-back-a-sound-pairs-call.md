# Pairs that hung rolled back a sound pair's call

An independent tester, a model, let the verdicts of 64 pairs hang, and gave another pair one 503. Its offer was not repeated before it stalled, since
all pairs that had failed queued for the same places.

Pairs whose last try hung now have a quarter of the connections to themselves. Failing pairs can therefore have half, where they had a quarter.
`TestAPairThatFailedOnceWaitsForNoneThatHang` shows it.
