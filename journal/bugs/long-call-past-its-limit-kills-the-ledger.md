# A long call past its limit crashed every node of a ledger

Two independent testers, both models, found it. An `Execute` or a `Prepare` made a long call while its callee was at the limit of open long calls. Every node panicked, and did so again at each restart until the incoming call expired.

The call was refused before the pair's shares had been read, and `mustNotWait` then looked into the callee's share.

`mustNotWait` now says no if the share has not been read, so the handler is told that it is not ready. This holds under rules 5 too, since no node ever finished such a block. Nothing more could change there: where another call had
read the share, the block went through and said `busy`, and a ledger in mid-upgrade would have forked. The fix costs nothing. See `TestL1AnExecuteThatFindsNoLongPlaceGetsAnError`.
