# A call or leg was rolled back, and its writes stayed

Two independent testers, both models, found it. A contract held an item as it deferred a call or prepared a leg, and had no `Abandon`, `Abort` or `Commit`. The call ended, the item stayed held, and nothing reported it.

The broker took a missing handler for one that had succeeded.

Under rules 6 such a run fails with `missing_handler` if it has written or sent anything, or has deferred a leg, so nothing stays. A Cosmos module's handler always counts as having written. The cost is that such a contract needs the
handler, even an empty one. [The design](../owed-handlers.md) has the options. See the stories "effects with no handler" and "no effects and no handler" in `broker/golden`.
