# A route's first deal lost a leg's vote

An independent tester, a model, found it. A deal shared a block with several megabytes of calls, just as its source first heard of a leg's ledger. Both legs prepared, and the deal expired.

The source's terms were in that block's last segment, so the leg came first. `say` drops a word for a ledger that has not named the feature, and `tryVote` had checked only the other legs.

Under rules 6 a leg also waits until it knows the source, which costs such a deal a second. See the story "first deal" in `broker/golden`.
