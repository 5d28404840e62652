# A standby never took over while calls kept expiring

An independent tester, a model, sent two copies of a Go worker 20 calls a second, cut the route for longer than their timeout, and killed the active copy meanwhile. The standby was
offered no call, and all 516 later ones expired.

A standby is offered a pair's first call once that has been first for a few blocks, which gives the holder its chance. With an expiry in each block, no call ever was.

That wait is now dropped once any call has ended with no vote since the baton last moved. Timing the pair in place of the call would have missed sparse calls with short timeouts.

It costs a race for one call after a cancel, an expiry or a stall, which a live holder may lose. `TestAStandbyTakesOverFromCallsThatKeepExpiringW2` was seen to fail without the fix.
