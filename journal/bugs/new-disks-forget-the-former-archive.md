# New disks forgot the archive's former place

An independent tester, a model, gave each node in turn a new disk and a new place for the archive. The old blocks were then reported as lost.

**Cause.** The former places were only in each node's own notes.

**Fix.** A node that misses a span asks its siblings where they have it, and where they are moving it from. It adopts a place that over a third of them name, and that shows the span.

**Test.** `TestANewDiskLearnsTheFormerPlaceFromItsSiblings`.
