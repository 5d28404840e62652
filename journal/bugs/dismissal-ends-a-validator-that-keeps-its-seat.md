# A dismissal ends a validator that keeps its seat

After a reseat, a validator of both sets starts in the former generation, and follows once it meets the new validators. If a member showed it the order first, it ended, and said to stop all nodes for good.
A new set that needed it then made no block. The test of a reseat from a machine that gets no seat failed so in one run of three.

The expiry of a network file's validators was suspected at first, since the failure was first seen with it. The logs showed no expiry.

A node whose network file has the order's validators now stays up, unless it has already served. It takes no work and signs no block until it has followed. That test then passed twelve times in twelve.

The test of validators that come back met the same race from the other side. It waited for the reseated node's message, and the member's word had already ended them. It now keeps the member away.
