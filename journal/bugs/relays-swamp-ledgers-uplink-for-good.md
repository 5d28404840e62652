# After a cut, relays filled a ledger's uplink with copies of one read

An independent tester, a model, cut a ledger off while 5 MB of calls were saved. Twenty honest relays then moved 378 MB over its
20 Mbit/s uplink in 151 s, and settled nothing.

The cursor rests while a read of 4 MiB is on its way, so every standby and adopter read the same 4 MiB. That made each read slower
than the relays' patience with a stream, and they all began again.

The source now keeps reads short and lets repeats in slowly, a relay cancels a read that it no longer needs, and one that steps in
earns its window. [Slow links](../slow-links.md) has the design and its costs. The same case now settles in 6 s, with 6 MB moved.

`TestAFleetThatRepeatsAReadTakesLittleOfTheLink_R16`, `TestTheFirstReadOfABacklogIsShort_R13` and the script `slow.txt` show it.
