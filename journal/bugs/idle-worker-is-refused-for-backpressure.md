# An idle worker's calls were refused for backpressure

An independent tester, a model, sent three calls a second to a worker, one of which took 8 s. After the queue had drained, every call got `BACKPRESSURE` for 16 to 21 s, with none open.

A block gives no notice of a flow with fewer than four calls. The gateway counted each saved call in, and only a notice counted calls out. So its count rose to the limit that the queue had left. The same count made a quiet peer seem to lag.

The gateway now counts calls out by the block's outcomes, in each flow of which the block has no notice. If at most four are left, that is a reading of an empty queue, which ends the limit. That costs a pass over such a block's outcomes.

`TestALimitEndsWithAQueueWhoseLastCallsGetNoNoticeR8` fails without the fix.
