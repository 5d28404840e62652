# A snapshot that took the bucket back too denied a saved call, and gave its index again

A tester, a model, kept the bucket's server on the same storage as the nodes, put that back, and booted. The one peer answered 8 s late. Within 5 s a settled call was `NOT_FOUND`, and a new one had its index.

A fenced start gave the members 3 s, and then went by the bucket alone. A cold one now waits for one member, and doubts each peer that has yet to answer. [unheard-peers](../unheard-peers.md) has the design, its cost and its limit.

`TestASnapshotWithItsBucketDeniesNoCallAndReusesNoIndex` shows it.
