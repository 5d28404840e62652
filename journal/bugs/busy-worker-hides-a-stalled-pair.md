# A busy worker's pairs hid a stalled one from `doctor`

An independent tester, a model, kept 1,536 pairs of a healthy worker busy beside one whose worker was dead. `doctor` found no problem, and `status`, the console and the metric missed the pair too.

A ledger listed its first 1,000 held pairs, and a call that waits one block for a vote counts as held. When there are too many it now reads them all, and takes the longest held of each route in turn. Taking the longest of the whole ledger
would still have let one peer's stall hide another's.

Past 1,000 held pairs, each look and each scrape reads every one. See `TestTheLongestHeldPairsAreListedWhenThereAreTooMany`.
