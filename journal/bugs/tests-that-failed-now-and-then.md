# Tests that failed now and then on a busy machine

A model ran every package again and again, at loads of 100 to 400 on 32 cores. Unless a row names a bug the product was right, and each was seen to fail before its change. **Cost:** nothing.

| Test | Cause | Change |
|---|---|---|
| `TestNodesWhoseDataIsGoneSaySo` | A node that is shown a later block before it first answers keeps the proof beside its keys. It then gave that as its reason, and not the watermark. | The proof goes with the data. |
| `TestALedgerComesBackFromOneNodesDataAndFromNoOlder` | The same proof made `restore` refuse in a sibling's name, where the test wants the peer ledger's. | The proof goes with the watermark. |
| `TestARelayDoesNotPollHealthyNodes` | Round trips over 10 ms make a relay measure a node up to ten times, which outlasted the four sweeps that the test allowed. | It waits for the measuring to end, bounds its requests, and then watches five sweeps, not three. |
| `TestALedgerComesBackFromOneNodesDataAndFromNoOlder`, again | A node that was slow to restart had later blocks, and had marked none. | Another is stopped, so that this one must sign. |
| `TestTheAdminSkipsAnExecuteThatHangs` | One node hung in a block that lost to another, started afresh, and never met the call again. The test wanted all four stuck. | Each node must be stuck, or have logged that it left that very handler in another block, and not all may have. Its neighbours share the wait. |
| `TestRestoreTakesOldBlocksFromAroundADamagedOne` | Its nodes stopped with a block signed and not attested, which a copy of the state leaves out, so `restore` refused. | It and its neighbour stop the nodes when the last block is attested. |
| `TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther` | The false history stopped at any moment, and so could meet [an open bug](false-precommits-halt-the-true-history.md), which has its own test. | While the false node has a quorum's precommits without their block, its history runs on by a block. From that state, forced, six runs of six halted before the change and none after. |
| `TestRestoreGivesOutNoDataThatCannotMakeTheNextBlock` | Its nodes stopped with a quorum's precommits for the next block, and so met [an open bug](restore-halts-on-a-precommitted-block.md), which has its own test. | The set-up that it shares with its neighbours runs the nodes on, and stops them again. |
| `TestAGatewayThatWakesTrustsNeitherItsTokensNorItsClockUntilItHasCaughtUp` | The gateway answered `Info` once. Either its node had yet to stop after the signal, or the pause was short, since a ledger's lagging clock timed it. Which was not found out. | `Pause` waits until a process has stopped, here and in other tests. The machine's clock times the same 4 s. Side by side on two crowded cores, 3 runs of 40 failed before, and none of 36 after. |
| `TestReplacingMachinesThroughFaults` | A node lost its records, and the only running node that its file listed was ended 1.5 s later, before it had asked that one. [It then needs `member fetch`](../../docs/operate/membership.md), which the test does not run. | The node loses its records and data just before that replacement, and must find the new nodes unaided. During it, it loses its data again. My first change only put off the kill; a reader saw that a removed node stops listening by itself. That covered less, and [the test has since been restored](../audit.md#a-node-that-loses-its-records). |
| `TestARestoredLedgerStartsCold` | The gateway that it left running showed the later block before `doctor` had seen the wait for the peer. | The gateway loses its file too, so the peer is the only witness. |
| `TestPowerCutAtEachStepOfABlock` | The late draft of the last saved call was taken for the new call's. The failure was seen once, and [a draft that is held back repeats it](../traced-leads.md#the-power-cut-that-failed-once). | Only a draft after the last saved call counts. |
| The CometBFT engine's `TestConformance` | Its checks waited for a turn among the package's parallel tests, and the nodes stopped with the cluster's three minutes. | It runs before the others. |

A first guess for the first was a node that starts late. At genesis the others wait for it, so it has to be slow after it has reported.

These failed only at loads over 240, by running out of time, and are unchanged:

| Test | What took too long |
|---|---|
| `TestPromises` | Two rotations, for which it pauses every relay. That time counts towards the 20 s that a call may wait, which assume a live relay. |
| `TestBatchesSurviveDropsReorgsAndRestarts` | By the look of it a node's restart, so that its gateway refused calls as unavailable. |
| `TestSuspendListAndRetire` | A change did not become final in its 2 s. |
| `TestStormUnderTheOldestRules` | The chain's blocks were seconds apart, and it had not pruned in five minutes. |
| `TestTheSecondReleaseUpgradesUnderLoad`, `TestTheThirdReleaseUpgradesUnderLoad` | A node of the old release kept its first history for over a minute, and the whole test took over six. |
