# Small invocations, or the end of an outage, made a block of any size

Independent testers, all models, found it. 39 invocations made a block of 595 MiB, where 32 MiB were allowed, and it could not be restored. A hub whose 20 peers came back together needed four times its usual memory.

The calls and completions of `Invoke` and `Send` handlers counted against no bytes, and nor did the payload that a worker's refusal of a leg repeats. Each route also drained its outboxes and waitlist at its peer's whole intake rate.

Under rules 6 the first three count with those handlers' writes, so a full block refuses more of them. All routes share one block's bytes of what waits in outboxes, and another of what waits on waitlists.
The cost is that a hub's backlog shrinks by only that much in a block. See the stories "small operations make large calls", "refusals of large legs", "outboxes of a hub" and "waitlists of a hub" in `broker/golden`.
