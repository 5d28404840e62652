# The upgrade to rules 8 renewed the stall limit of each waiting call

The [audit](../audit.md#under-rules-8)'s `--upgrade` found it. Three workers' calls that were waiting at the first block of rules 8 showed a renewal, though they had not changed hands.

**Cause.** The two versions of the rules keep a call's holder in different fields. The new one was empty, so the same copy passed for a new holder. The call waited longer, and had used one of its four tries.

**Fix.** A waiting call takes over its holder, its renewals and the time of the last.

**Test.** `TestAnUpgradeNeitherRenewsNorShortensAStallLimitW6`.
