# A Callback waited for the long place that its own call held

An independent tester, a model, found it. Apps filled a callee's limit of long calls, and each `Callback` made one more. All the calls were completed, and none ever got its `Callback`.

A long call kept its place until its handler had succeeded, and apps could take every place.

Under rules 6 the ending frees the place for handlers, and apps leave a sixteenth, so they get that many fewer. An `Execute` that finds only pending calls in its way is told that it is not ready, and no longer that it is `busy`.
See [the design](../long-places.md), and the stories "callbacks make long calls" and "full long window is not busy" in `broker/golden`.
