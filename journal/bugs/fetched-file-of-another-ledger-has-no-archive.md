# A node whose file was fetched from another ledger ran with no archive

A reviewer, a model, suspected it, and a test on real processes confirmed it. `member fetch` asks only the answering ledger about its archive, and wrote every other ledger as having none. A new node of one of those then joined without its archive.
The [check of such a file's genesis](node-from-another-ledgers-file-never-joins.md) also ran only in `member key`, which a machine with keys from a backup never runs.

`fetch` now marks the other ledgers' archives as withheld, so that a node asks its siblings. A node with no data makes the check of the genesis itself.

`TestANewNodeLearnsTheArchiveFromTheOthers` and `TestNoNodeIsMadeFromAnotherLedgersFile` in `internal/ops/cli` show it.
