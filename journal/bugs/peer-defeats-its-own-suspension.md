# A peer could void its own suspension

An independent tester, a model, had a peer raise one of its terms before each approval of its suspension. All three suspensions were refused.

The basis of a suspension was the peer's whole entry, and the broker rewrites that on the peer's word.

Under rules 6 the basis leaves out the terms to send by, and the change keeps the higher of each. Under rules 5 the fault stays.

The story "raise before a suspension" in `broker/golden` fails without the fix.
