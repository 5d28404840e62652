# Adapters reported rules that their chain lacked

An independent tester, a model, upgraded a Cosmos ledger's adapter and not its chain. `admin show` listed the new rules, and `admin upgrade` waited until its time was up, since the chain refused the transaction for ever.

An adapter reported its own program's versions. The module's `Status` now gives the full node's, and the adapter reports what both have, and what only the node lacks.
The command names that node and sends nothing. The old module does not say, so it is known to have only the versions in force.

Passing the node's refusal on to the admin was rejected. A full node may lie, and the change could be in a block all the same.

**Cost:** beside a full node of the fifth release, a new adapter takes no new contract. No adapter sees the other validators' programs.

`TestAChainOfTheLastReleaseUpgradesOneProcessAtATime` shows it.
