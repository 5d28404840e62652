# A strict after never followed the first call of a chain

An independent tester, a model, built the strict form as the manual says, for every call of a chain. The second call was refused as out of order for good, and so were all behind it, in 15 storms of 15.

A call with no `after` stores no digest, and the ledger compared the zero value with the digest of the empty string. Go's `Sender` names a chain's first call by its plain key, so no test had tried it.

A missing digest now counts as that of the empty string. Storing it was the other way, but that adds eight bytes to nearly every key, for good. A call from before rules 4 has no digest either, whatever it named,
so it passes for a first call. That breaks no order: a follower that names it so has no earlier call to wait for. The fix costs nothing, and the form exists only under rules 4.

`TestR7AStrictAfterFollowsTheFirstCallOfAChain` was seen to fail without the fix.
