# What a node keeps of archived blocks, and when it lets go of them

[The catalog](catalog.md) has since replaced this design.

The index was called disposable, and held the spans' digests and keys, the proofs that open calls need, and the archive's place. They are now
in a second table, `pins/`, which the same code opens. Each start copies into it what an earlier release left in the index and it lacks. Nothing is
written back: the earlier release takes later spans from its siblings or the archive, as it did after a crash.

Pins can still go with a disk. A span that too few siblings vouch for is then taken only if its blocks lead to the node's own, each of which commits to the
one before. That reads the archive twice, and a lost object hides the spans before it until it is restored. Both were once held against this walk,
but the alternative was a listing of another ledger's calls. Blocks of rules 1 form no chain, and still rest on their attestations.

A simulated ledger's blocks form no chain either, and its one node wrote every copy. So it takes a span's only copy as it is. Two copies mean a rewrite, or a ledger that
was put back, and it then goes by the time: say the true history stopped at block T, a false one ran, and the true one went on. After T the true copy is the later one. Up to T
the false copy may be the later one, but it ends after the next true block, and is passed over. That fails if T ends a span, so a lone node makes its pin the last manifest again
before it lets a span go.

A copy that a faulty node can overwrite is no copy. So siblings keep their blocks unless the network file says that the archive keeps versions.

| Other option | Against |
|---|---|
| Ask the bucket whether it has versions | It cannot say whether the nodes' credentials can delete them, and a directory cannot be asked. |
| A marker in the archive | The faulty node can write it. |
| Keep each span on f+1 nodes | The store drops only its oldest files, and every change of nodes would have to deal the spans again. |

`archive_versioned` is left out of records, since earlier releases refuse a network file that has it.
