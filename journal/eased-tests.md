# Tests that were eased

Several tests had been changed after they failed, or with the code that they test. A model that had made none of those changes read each one's history, and asked whether it is still as strict.

| Test | Verdict | What was done |
|---|---|---|
| The audit's judge of stalls | Too lax in two ways, and too strict in three | [It states the ledger's rule](bugs/empty-block-counts-as-crowded.md). |
| `TestACopyThatStopsLateLeavesTheNextAWholeStallLimitW6` | Its last assertion is the same. But under rules 8 its second wait is met at once, so nothing tested on real processes that rules 7 give the call back. | It runs under both, with the old waits under rules 7. |
| The gateway's overload tests, for its own ledger | Eased with no need: their calls got timeouts of 10 or 50 s in place of ten minutes. | They have the old workload again, and pass. |
| The same, for a peer | **Weaker, and the product with them.** With the old workload, a peer that is offered twice what it can do has calls 44 to 64 s late, where the test allowed 10. [Admission](waiting-unsaved.md) now saves whatever will end within its timeout. | They have the old workload again, and count the wait in line too. The product [was mended](short-queues.md). |
| `TestOneSlowBlockLimitsASurgeButNotWhatAPauseLeftR8` | Deleted with the guess that it tested. Its two halves are in the tests of a standstill and of a starved ledger, with no bound of one block. | Nothing |
| `TestASlowSendHandlerIsSpreadOverBlocks` | Unchanged. Two causes in the product were [mended](bugs/lost-rounds-end-the-judging.md). | It passed 30 more runs on crowded cores. |
| `TestAFarServerThatHangsIsSoonFoundThoughRequestsKeepComing` | Its first bound was written with the code, a minute before it was raised. Time is simulated, and the server is found after 3.3 round trips. | The bound is 3.5, in place of 4. |
| `TestTwoMembersThatTakeNoConnectionsCallEachOtherThroughAFront` | As strict. The wait is set-up: a restore is right to refuse while it cannot ask a member. | Nothing |
| `TestR16ARelayKeepsAnAdapterWhoseDeliveryAwaitsItsBlock` | As strict for its bug. Each move needs its own reason in the log, and a shunning fails it. A relay that took a sound adapter for silent would pass. | Nothing |
| `TestAGatewayThatWakesTrustsNeitherItsTokensNorItsClockUntilItHasCaughtUp` | As strict. Its assertions and its 4 s are the same, and it now waits for the signals to take effect. | Nothing |
| `TestR24SmallGainsAddUpToSteps` | As strict as a test can be with no real slew. What it replaced asked for what stamps alone cannot give. | Nothing |
| `TestAReseatBeginsAgainOnLongerDataOnlyWithAVouchAndANewOrder` | It tests the fix on real processes. `--without` still gets past that, as [its entry](bugs/reused-order-revives-given-up-calls.md) says. | Nothing |
| A returning hub's memory | Weaker: it asks for the bound that was built, and [not the one first asked for](gray-shares.md#a-returning-hubs-memory). | Nothing |
| `databases/storm`, and the storm's erased documents | The first forbade what the manual allows. The second was made stricter again, and catches all 38 planted answers. Both verdicts are from [their record](final-check.md) alone. | Nothing |
| The fault scripts' set-ups | Not read | |
| The audit's `--aimed` and `--bad-disks` | Not run. They bound a silence, which a machine at a load of 200 cannot judge. | |

## Two more that failed on a busy machine

| Test | Cause | Change |
|---|---|---|
| `TestTheLastRelease`, with a worker that hangs | Two of its networks failed in the same second, so the machine is likely to have stood still. Under rules 7 that counts against a worker. | A call to a contract runs beside it, and what follows a slow one is tried again. With the client's word of its hung runs taken out, both still fail within 20 s. |
| The CometBFT engine's `TestConformance` | A node that is 250 ms behind sends its relays to the others, and each check has one stream to one node. A slow disk repeats it. | Its nodes keep their relays. `TestASlowNodeSendsItsRelayAwayAndSaysThatItIsLate` tests the other way. |

With 500 ms added to one in six of a node's syncs, other checks of conformance fail too: that node stopped answering, once for two minutes. [Its disk could not keep up](bugs/slow-disk-never-gets-level.md).

Two failures of `TestPromises` were the runner's. Once its shell ended while the test had two processes paused, and the kernel hung up on those. Once it deleted the test's program.
