# A ledger wrote over the off-site copies of its lost blocks

An independent tester, a model, put machines back with their memory while the bucket was away. When it returned, the validators signed a second history, and their copies replaced those of three confirmed calls.

**Cause.** The archive's copies were a bare objection, which a start that has gone on drops.

**Fix.** Before a validator writes a copy in order to sign, it reads those of that height, and exits if they prove a block of another time. It does so up to the last block that the archive had at its start, since old data may end with a true block that is not signed yet. To have each remembered start wait for the archive instead would not cover `proceed`, and would halt one after a move.

**Cost.** A few more requests for a node's first block.

**Test.** `TestALedgerThatWentOnWithoutItsArchiveWritesOverNoCopy`.
