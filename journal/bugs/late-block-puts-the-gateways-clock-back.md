# A block that was decided late put a gateway's clock back

An independent tester, a model, saw `Info` give a time that was 5 s behind, just after a split of the validators had healed. No node lied.

That time was the latest block's, which had been cut during the split and decided after it. The gateway took each block's time for the ledger's time at its arrival.
A block now only ever moves the clock forward. The nodes' word moves it either way, and the gateway asks for that whenever blocks have fallen behind by its grace. This costs nothing.

`TestA5ABlockThatWasLongInBeingDecidedDoesNotPutTheClockBack` shows it.
