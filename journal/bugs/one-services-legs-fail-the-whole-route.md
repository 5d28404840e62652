# One service's open legs failed every deal on the route

An independent tester, a model, found it. Large legs waited at one service, or its `Abort` kept failing. Deals and long calls with a sound service were then saved, and rolled back with `window_full`.

The destination bounded legs and their bytes for the whole route. The source counted no bytes, and forgot a leg at its deal's outcome.

Under rules 6 the source keeps to both bounds, gives one callee half of each, and refuses with backpressure. A source under rules 5 can still fill its own route. See [the design](../long-places.md),
and the stories "large legs that wait" and "legs that outlive their deals" in `broker/golden`.
