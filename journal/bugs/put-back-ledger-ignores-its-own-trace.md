# A ledger that was put back went on, though its machines remembered later blocks

An independent tester, a model, found it with real processes. A call was saved while the relays were down. Three of four nodes were put back without a boot,
and the fourth was paused. The peer said truly that it had seen nothing later, so the ledger gave the call's index to another. A simulated ledger did the same.

A trace past the watermark only made a node wait for its peers, who know nothing of a block that sent nothing. It was no reason to refuse, because it might
count the blocks of a false history.

The trace now counts like the watermark. A simulated ledger exits, and a validator waits until it has that block. Each `ferry vouch` begins another trace, so true
data that returns after a vouched false history still starts once its peers have answered.

I first meant to add the wait to the search. A searching node reports nothing, so one that is a single block short could not have helped to decide that block again.
I also meant a vouch just to lower the trace, which would have refused the true data in the runbook's recovery from a freeze.

The cost is one `ferry vouch` where a false history ran without one and outgrew the true one, and where a ledger is wiped on purpose and keeps its keys and genesis time.
Two tests run copies of one ledger on one machine, and were refused. Each copy now has its own `$FERRY_MEMORY`. Naming the trace for the key directory would have
spared them that, and missed a backup that is mounted elsewhere.

`TestALedgerThatWasPutBackHeedsWhatItsMachinesRemember` and `TestAnOperatorsWordBeginsAnotherTrace` show it.
