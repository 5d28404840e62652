# One ledger's hung offers held up another's call

A tester, a model, had a webhook's service hang on 200 lanes of one caller. Another ledger's call was never offered, and stalled. Once [that wait no longer counted](calls-stall-while-their-connector-waits.md), the call was executed after 90 s.

**Cause.** Only pairs that had failed were rationed. First tries took every connection in the order of their coming, for 30 s each.

**Fix.** The pairs of one other ledger leave one connection in 16 to the rest. Taking ledgers in turns would cost nothing, but a free connection could still be 30 s away.

**Cost.** A service with one peer uses 15 of 16 connections. With fewer than 16 none is left. Two ledgers that hang together still take all, and so does one for its own other pairs.

**Test.** `TestOneLedgersFirstTriesThatHangHoldUpNoOtherLedgersP14`.
