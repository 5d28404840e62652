# A call stalled while it waited for an earlier stream's `Vote`

This was left open by [the fix for void runs](call-stalls-behind-a-void-vote.md). A Go worker lost its gateway while `Vote` was busy. The new stream knew nothing of that `Vote`, and timed the calls that waited for it. They stalled without reaching the handler.

The worker now names such runs in `unfinished`, and drops each when it returns. Until then it takes up a hand and its pair's runs are not timed. The call that hangs still stalls, one limit after it is offered again.
A shared copy whose runs wait so is taken for hung, as before.

The drop waits for the stream's first run, because a gateway that has not yet set the stream up would ignore it and count the hand as taken for good.
Putting these runs on the desk like void ones fell to argument: a shared copy with nothing else to do would look silent.

A worker whose hands were all void could not drop a waiting run that became void too. It got no further run, gave no heartbeat, and its calls stalled. It now drops such a run without a hand.

**Cost:** after a reconnect too, calls behind a `Vote` that never returns wait until their deadlines.

`TestACallThatWaitsForAnEarlierStreamsVoteDoesNotStallW6` fails without the fix.
