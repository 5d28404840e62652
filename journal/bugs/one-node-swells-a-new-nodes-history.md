# One node swelled a new node's history

An independent tester, a model, had a validator add 2 MiB to each block that it gave. The node that copied them stored it all.

**Cause.** A block's timing, sentences and unknown fields are not proved, and had no bound.

**Fix.** Every record from another node or the archive goes through `event.Bound`. It drops unknown fields and an outsize timing, and cuts each sentence at 1 KiB.

**Test.** `TestOneFaultyPeerSwellsNoBlock`.
