# After a failover, a pair's outcomes were written out of order

An independent tester, a model, had a trigger pay on one pair for the outcomes of eight others, and keep the total that each payment returned. After a failover the total was an old one, and no problem showed.

**Cause.** The payments' outcomes came before their rows were made again, and so became strays. Each was then looked up when its row came, in any order.

**Fix.** An outcome with a drawn key and no row [begins a replay](commit-runs-before-its-completion.md), so the earlier events make its row first.
A row can still come too late, if its cause fails for a while, is another service's event, or is a `reserve` whose vote counted late or never. If a later outcome has passed it by then, that is a problem of the kind `disorder`.
That part is open. To keep the pair waiting for the row would also hold the completions that its later outcomes make, and the verdict that remakes the row may be queued behind those calls' ends. It was not built.

**Tests.** `TestOutcomesOfRowsThatAreMadeAgainKeepTheirPairsOrder` and `TestAnOutcomeWhoseRowIsMadeAgainTooLateIsAProblem`, whose order is an expected failure.
