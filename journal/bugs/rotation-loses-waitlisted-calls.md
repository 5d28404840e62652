# A rotation or a suspension lost the waitlisted calls of a new route

Two independent testers, both models, found it. A timer made a route's first 40 calls, with room for 16, in the block of a rotation or a suspension. The other 24 were never sent, and the honest peer was frozen for its receipts.

A route's record left out its last parts while they were zero, and judged the waitlist by its gain alone. Only an `Execute` shows a gain. The list was usually written because the greeting's flag came after it, and those two blocks send no greeting.

Rules 6 write every part, which costs about 30 bytes for a route that has only just begun. Rules 5 keep the fault, since the record is part of a block's result, and a list that they have lost does not come back.
The default windows are too large to overflow in one block. See the stories "waitlist at a rotation" and "waitlist at a suspension" in `broker/golden`.
