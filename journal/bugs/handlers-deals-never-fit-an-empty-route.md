# A handler's deals never fitted an empty route

An independent tester, a model, had a `Callback` make six legs of 100 KB to one callee, with `route_bytes` of 1 MiB and nothing open. Under rules 6 it was told `not ready: window_full` for ever.

The run's own legs were more than the callee's half of the [long window](../long-places.md). Such a run may now use the whole route's, in bytes and in calls. A call that takes a run's own past even that gets `too_many_sends`,
which asks for no wait. The route's bound is the destination's, so that still has room for all that is saved.

The cost is that such a run can leave the route's other callees no room until its calls end.

The test is the golden story "runs that outgrow long windows".
