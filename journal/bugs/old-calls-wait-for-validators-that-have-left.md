# Old calls wait for validators that have left

An independent tester, a model, stopped the relays for 35 s. The source saved a call, went from five seats to four, and stopped its spares and one validator. The call stayed saved until a spare ran or a new call followed it.

A source's word takes a quorum of the seats in its route's root, and the rotation waits behind the held delivery. The fix for [a newcomer's calls](newcomers-call-waits-for-its-spares.md) brought this case, though a fall to one seat stalled before it too.

**Fix.** If too few nodes have denied a settlement after a second, the asking node follows the source's rotations from the route's root, as a light client does. The denials then count if their nodes prove that they hold a quorum of the seats in office.

Two others were rejected. With the smaller of the root's seats and the network file's, one faulty spare could vouch for a founder that has grown from one validator.
With rotations and no proof of seats, a spare could show only those that lead to a time of few seats.

**Cost.** One more handshake with each of the source's nodes, for a question that has fallen short. A word that only a relay can bring still goes by the route's root.

**Test.** `TestASourceThatHasShrunkNeedsOnlyItsPresentQuorum` now runs on real processes. It used to ask that the count for the route's root be lower, which is the first of the rejected fixes.
