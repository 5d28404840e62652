# `verify` proved a call that its Cosmos chain had given up

An independent tester, a model, restarted a chain from an earlier export. On the admin's own machine, with the ledger up, `verify` accepted the proof of a call that the ledger no longer had.

An unexpired root was enough, so the ledger was never asked. A machine that has the ledger's admin key now always asks, for outcomes and verdicts alike. The cost is that it needs `--signatures-only` while the ledger is down.
Without that key nobody can ask, as the manual says.

`TestAProofOfABlockThatTheChainGaveUpIsRefused` fails without the fix.
