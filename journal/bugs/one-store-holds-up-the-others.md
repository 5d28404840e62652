# One faulty validator held up the others through its own bucket

A tester, a model, gave each node a bucket. One listed a thousand far folders slowly, and a rolling restart halted the ledger. [The one reader](../one-reader.md) had ended that.
It also planted a manifest and sent it a byte at a time, and no validator made another checkpoint. Under the next block's name, the same object kept a restarted node from signing.

**Cause.** A listing does without the slowest stores. A read of what it had listed waited for as long as bytes came, and its failure failed the whole job. All stores also shared one turn for large objects.

**Fix.** A node's jobs go through `archive.Hedged`. One that takes 2 s, or that a store fails, is run again without the stores that have cost it most, and the first to end counts. Those are the surveys, the looks for a rival, and a start's questions. Each store has its own turn.

| Not built | Why |
|---|---|
| A time limit or a least rate | It throws away a large read whenever all stores are slow, and a liar stays just within it. |
| Drop a slow store in the middle of a job | Earlier listings may have left out another, so the job would do without more than a third. |

**The same mistake elsewhere.** A spare asked all stores as one for each seat's copy, before it denied a call. A silent store then counted as one with no copy, and a faulty one could answer first with junk for every seat. So a spare that was cut off could deny a saved call.
Each store now speaks only for the nodes that write there. This was found by reading. The first fix gave each store an equal share, and a second reader saw that three copies in one would then count as two.

**Cost.** A slow job may read everything twice. Each store may hold one object of up to 513 MiB in memory, where all held one.

**Left.** A node whose own store lacks a span asks the others in turn, and a slow one delays that read.

**Tests.** `TestAFaultyStoreHoldsUpNeitherASignatureNorACheckpoint`, `TestASpareTakesNoSilentStoreForOneWithoutACopy`, and those in `archive/hedge_test.go`.
