# Handlers' writes and fan-out did not count toward a block

An independent tester, a model, suspected both from reading. Tests of the broker then showed them. Neither was run on real processes.

A run may write and log 4 MiB, and a block counted none of it, so a block could outgrow what the store or another node takes. And a batch needed room only for its own operations, though each `Send` handler
may make 64 more calls. In the test such a batch left the inboxes no step of the half that they claim.

Under rules 4 logs count toward the block's bytes, and so does an eighth of the writes. Counting writes in full slowed a contract that rewrites one large value. A `Send` handler is refused, with a time to retry,
once those before it have used the block's room or bytes.

`TestR9HandlersWritesAndLogsCountTowardTheirBlock` and `TestR9ASendThatFansOutLeavesInboxesTheirClaim` fail without the fix.
