# A sole founder's kit started its ledger afresh

A tester, a model, made a kit of a network's first member before anyone joined, with no bucket. A machine that was filled from it began again at block 1, denied a settled call and gave its index again.

A cold start that knew no member waited for its operator only if it had blocks. An empty one now waits too, unless its archive answers that it has nothing, or the keys were made on this machine within the hour.
So a sole founder with no archive needs `ferry proceed` for a first start elsewhere.

`TestWhomALedgerWaitsFor` shows it.
