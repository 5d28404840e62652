# A node that was often restarted never made a checkpoint

An independent tester, a model, restarted a quiet ledger 90 times. It then replayed 206 MiB of log at each start.

A generation is checkpointed when the next is 60% full, and `Open` makes one generation of the whole log. So a process that wrote less than that never got there.
A generation that is already full at the start is now checkpointed with the next block. A checkpoint at `Close` would not have helped a node that is killed.

That one checkpoint writes keys which a later one could have left out. See `TestAStoreThatIsOftenRestartedStillCheckpoints`.
