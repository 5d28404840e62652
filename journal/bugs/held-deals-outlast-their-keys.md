# Calls that waited behind deals outlasted their keys

The developer, a model, ran a tester's storm after [ordering deals on every leg's pair](sender-reorders-a-deals-later-legs.md). In both runs, about half of the calls had no outcome. No release had this bug.

A `Sender` that alternates deals and calls now waits for finality at each change, but still took calls until their bytes filled its room. They grew older than the storm's key window of 30 s and were refused, and the rest failed as out of order.

`Send` now blocks a deal while eight others wait for their turn on one of its pairs. The cost is that such an app meets backpressure much sooner.

`TestASenderQueuesOnlyAFewDealsThatMustWaitR7` in `client` fails without the fix.
