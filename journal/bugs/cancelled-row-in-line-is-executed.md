# A row that was cancelled in a gateway's line was executed

An independent tester, a model, cancelled the second of two rows that waited for a dead peer. It was executed 15 s later. No release had this bug, since no call waited at a gateway.

The connector began the pair's chain again, to keep the client from sending the row. But the new chain read one row first and waited for its answer, and the first attempt still stood in the gateway's line.

A cancelled row that has been sent and has waited 15 s now has its key withdrawn at once, with no new chain. Beginning again for each cancel would put a copy of the whole backlog in the line each time. Where the chain must begin again, as while the ledger is out of reach, it follows all its rows from the start. Their 15 s then begin again too.

`TestARowThatIsCancelledInAGatewaysLineIsNeverSaved` shows it.
