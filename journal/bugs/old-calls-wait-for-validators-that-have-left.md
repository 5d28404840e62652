# Old calls wait for validators that have left

An independent tester, a model, stopped the relays for 35 s. The source saved a call, went from five seats to four, and stopped its spares and one validator. The call stayed saved until a spare ran or a new call followed it.

A source's word takes a quorum of the seats in its route's root, and the rotation waits behind the held delivery. The fix for [a newcomer's calls](newcomers-call-waits-for-its-spares.md) brought this case, though a fall to one seat stalled before it too.

It is open. The smaller of the root's seats and the network file's would end it, but a founder that has grown from one validator could then be vouched for by one faulty spare, and its refunded calls would run.
The fix is kept, since the newcomer's stall needs no change of seats. `TestASourceThatHasShrunkNeedsOnlyItsPresentQuorum` is expected to fail.
