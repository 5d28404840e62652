# A request that the fifth release had spooled overtook a replay

A reviewer, a model, suspected it, and a test on real processes confirmed it. Such a request has no block, so `--from-block` kept it, and a restored service got verdict 2 before verdict 1.

Block 1 now drops these requests, since all of them come again. Any other block is refused while the file has one, since dropping it could lose it.
`TestARequestThatTheFifthReleaseLeftDoesNotOvertakeAReplay` shows it.
