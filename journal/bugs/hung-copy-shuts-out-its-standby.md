# A hung copy's heartbeats kept its standby from every call

An independent tester, a model, let the call of a hung Go worker expire, and then started a sound copy. That was offered nothing, and calls on three other lanes stalled.

The hung copy went on sending heartbeats for its void run. A standby may bid only on the pair that a heartbeat names, and that pair had no call.

The client now sends none for a void run, unless it shares pairs. The gateway drops one whose pair has no undecided offer. Either is enough by itself. The cost is that a standby may take over from a sound copy that is still busy with an ended call.

`TestOnlyASharedCopyGivesSignsForAVoidRunW2` in `client` and `TestASignCountsOnlyWhileItsPairHasACallOnOfferW2` in `internal/gateway/offer` fail without the fix.
