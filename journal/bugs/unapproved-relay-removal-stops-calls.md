# A removal that was never approved stopped calls

An independent tester, a model, proposed to remove the only relay, and withdrew that. After its restart the relay carried nothing.

The command saved the network file first.

`relay add`, `relay remove`, `member add` and `member approve` now save it once a ledger has the change. A removed relay therefore loses its access a moment before the others take its routes.

`TestEveryVerbFinishesOnceAndOutdatesItsRival` in `internal/ops/cli` fails without the fix.
