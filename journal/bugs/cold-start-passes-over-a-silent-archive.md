# A cold start passed over its archive

An independent tester, a model, found it. A ledger was put back, and its archive was not yet mounted. It went on without 140 saved calls. It also did so beside an archive in reach, whose later blocks were not yet a whole span (`cold-start-ignores-off-site-blocks`).

The archive belonged to no member, so no start needed its answer. Starts read only its spans, and `restore` had a check of its own for the copies.

The archive is now a witness in the one list, and answers from both. A cold start waits for it, or for `ferry proceed --without LEDGER.archive`.

`TestWhomALedgerWaitsFor` has a row for it. `TestAColdStartHeedsTheArchive` shows both on real processes.
