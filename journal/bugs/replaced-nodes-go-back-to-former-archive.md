# New machines were given the archive's former place

An independent tester, a model, moved an archive, replaced every validator by `member fetch`, and emptied the former place. Later spans had gone only there.

The file was made from the last record, and editing `archive` publishes none. `member fetch` now asks the ledger's nodes, under the keys in that record, and takes what over a
third of them run with. Following records instead would have undone edits by hand. If the nodes are split or none answers, it writes nothing. Nodes of an earlier
release do not say, and the record's place then stands. `TestANewMachineGetsTheArchiveThatTheNodesRunWith` shows it.
