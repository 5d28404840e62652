# A gateway's block stopped nothing, if it came too early or too late

An independent tester, a model, put nodes back beside a running gateway, which exited without showing them its block. In a variant the gateway came back after the nodes had restarted, and denied a call that it had confirmed.

**Causes.** A gateway showed its blocks only every 500 ms while its ledger was lost. And a node compared no proof with the blocks from before its last start, so that a short false history could not stop true data that was put back.

**Fix.** A gateway shows its blocks before it exits. A node compares proofs of any height, from gateways and keepers alike. Below its start, a different block counts if it is the older of the two, since the node's own is then of the second history.

**Cost.** A start may read an old block or two for each witness.

**Tests.** `TestAGatewayShowsItsBlocksBeforeItLeavesAnotherHistory` and `TestAGatewayThatComesBackAfterARestartStopsTheSecondHistory`.
