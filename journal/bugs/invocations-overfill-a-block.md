# Small invocations, or the end of an outage, made a block of any size

Independent testers, all models, found it. 39 invocations made a block of 595 MiB, where 32 MiB were allowed, and it could not be restored. A hub whose 20 peers came back together needed four times its usual memory.

The calls and completions of `Invoke` and `Send` handlers counted against no bytes, and nor did the payload that a worker's refusal of a leg repeats. Each route also drained its outboxes and waitlist at its peer's whole intake rate.

Under rules 6 the first three count with those handlers' writes, so a full block refuses more of them. All routes share one block's bytes of what waits in outboxes, and another of what waits on waitlists.
The cost is that a hub's backlog shrinks by only that much in a block. See the stories "small operations make large calls", "refusals of large legs", "outboxes of a hub" and "waitlists of a hub" in `broker/golden`.

The hub's script is still wrong by its own bound, which is twice the memory that saving the backlog took. On a busy machine the node saved in about 300 MiB, and drained 20 peers in 745 and 1,060 MiB,
30 in 1,156 and 40 in 1,191, where the release needed 1,380 and 2,877. So it no longer grows with the backlog. A heap profile shows the segments of about twenty full blocks: those that await finality or the disk,
and the store's two generations. The script saves in blocks that are a fifth full. A smaller budget would meet the bound, and slow every hub's recovery as much, so it was left.
`TestABacklogLeavesInBlocksOfAtMostTwiceTheSizeThatSavedIt` shows the cause, as an expected failure.
