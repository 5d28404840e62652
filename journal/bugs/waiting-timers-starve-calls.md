# Timers and failing Commits took all of the handlers' time or gas

Two independent testers, both models, found it. Beside 1,000 slow timers that were not ready, no call to a slow service was decided, or even expired. On a Cosmos chain, 500 failing `Commit` handlers stopped every other contract.

Appointments ran first in every block. They were held to a quarter of its steps and bytes, but could spend all of a limited allowance.

Under rules 6 the appointments of limited services lead in two blocks of four, their held pairs in one, and their other pairs in the rest. Each gets what the leader leaves. An allowance cannot be split within a block, since the broker
is only told whether it is spent. Appointments get two blocks because a full service must end as many legs as it prepares.

The cost is that a slow service's timer may wait a block or two while its calls fill them. If its `Commit` is slower than its `Prepare`, legs gather under overload until the source's long window refuses more.
See the story "timers beside calls" in `broker/golden`.
