# A backup from before the first peer waited for nobody

An independent tester, a model, found it. The ledger went on at once, and denied three settled calls.

Every member of an empty list had answered.

Data that has blocks and lists no member now waits for `ferry proceed` at a cold start. A ledger that is truly alone needs that command after each boot.

`TestWhomALedgerWaitsFor` has a row for it.
