# A peer took all of a worker's turns by inventing callers

An independent tester, a model, had a lying peer send 30,000 calls, each from another caller's name. All ten calls of an honest peer expired.

The gateway's turns went round callers' addresses, and a peer chooses the service's part of those.

Ledgers now take turns first, then a ledger's callers, and then a caller's lanes. The cost is that an honest ledger with many callers gets no more turns than one with a single caller.

`TestALedgerGainsNoTurnsByInventingCallersP5` in `internal/gateway/offer` fails without the fix.
