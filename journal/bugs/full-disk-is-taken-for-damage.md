# A full disk was taken for a damaged table

An independent tester, a model, started a node with 4 KiB free, and it deleted `index/`. At an upgrade that holds the only pins, and `pins/` would have been set aside in the same way.
With damaged pins, a start could also exit once with `the data directory is corrupt`, whose remedy in the runbook is far worse than a second start.

Any failure to open a table counted as damage, and damage that showed a moment later did not. A lack of space, descriptors, memory or permission now fails the start and changes nothing,
and a start that meets damage opens the tables again. The tests are in `internal/storage/history/table_test.go`.
