# Tests failed on a busy machine

Models found these by running the suite again and again beside other work. Each was a fault of its test.

| Test | Cause | Now |
|---|---|---|
| `TestWorkerResumesWithNothingLostOrRepeated` | It crashed at every third commit. A slow machine commits less at a time, so it had 200 crashes in place of ten. | Progress bounds the crashes, at 30 to 70. |
| `TestSlowFinalityKeepsNoHandlerIdle` | It needed 300 round trips in 8 s. | The ledger is halted until the last vote. |
| `TestTheWorkerVotesOnWhileEarlierVotesWaitForTheirBlock` | It needed 600 verdicts in 8 s. | The same. |
| `TestR19ARelayThatMissedAChangeOfKeySpreadsItAtOnce` | It needed nine handshakes in 2 s. | A second test checks the pace on a simulated clock. |
| `TestR16ARelayKeepsAnAdapterWhoseDeliveryAwaitsItsBlock` | The relay took a busy machine for a long link, and went to a nearer adapter. | It excuses that move, and no other. |
| Reseats in `harness/sites` from the archive, on machines that keep their disks | The kill could leave a node with a block that none had copied. That node then refused the restore, or refused to follow it. | `killPortToRestore` kills again until the archive has their blocks. |

**Not explained.** `TestAfterAnySequenceOfChangesEachMachineProvesEveryBlock` failed once: a call that was saved just after a node's removal did not settle in two minutes. The only relay logged nothing, even when its ledger's nodes stopped, so it may have been dead or paused.
Some 1,100 more removals did not repeat it, 800 of them with random pauses. A failed test now says which of its processes had ended.
