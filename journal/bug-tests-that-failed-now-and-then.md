# Tests that failed now and then on a busy machine

A model ran every package again and again, at loads of 100 to 370 on 32 cores. In these the product was right, and each was seen to fail before its change. **Cost:** nothing.

| Test | Cause | Change |
|---|---|---|
| `TestNodesWhoseDataIsGoneSaySo` | A node that is shown a later block before it first answers keeps the proof beside its keys. It then gave that as its reason, and not the watermark. | The proof goes with the data. |
| `TestALedgerComesBackFromOneNodesDataAndFromNoOlder` | The same proof made `restore` refuse in a sibling's name, where the test wants the peer ledger's. | The proof goes with the watermark. |
| `TestARelayDoesNotPollHealthyNodes` | Round trips over 10 ms make a relay measure a node up to ten times, which outlasted the four sweeps that the test allowed. | It waits for the measuring to end, bounds its requests, and then watches five sweeps, not three. |

A first guess for the first was a node that starts late. At genesis the others wait for it, so it has to be slow after it has reported.
