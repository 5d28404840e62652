# A contract that ranged over a map passed its tests

An independent tester, a model, wrote a handler whose effects followed a map's order. It passed `contracttest`, which ran it once, and one call then stopped all four validators.

The kit now repeats each run 64 times, on the state and the answers to sends that the first run found. It compares results, writes, sends, logs and errors, and names the handler that differs.
The order of writes is left out, since the broker sorts them, and so is all that a run with an error did.

A second run would not do. Go starts a small map at one of eight slots, so two keys come in their usual order seven times in eight. With 64 repeats one such call passes once in 6,000 tests.
Copies of the whole network would repeat every proof too, and could not name the handler.

**Left:** a first run that panics is not repeated, since the panic may be the ledger's own. A coarse reading of the clock, such as the date, is the same in every repeat. The simulated ledger still runs a handler once.
