# A contract that ranged over a map passed its tests

An independent tester, a model, wrote a handler whose effects followed a map's order. It passed `contracttest`, which ran it once, and one call then stopped all four validators.

The kit now repeats each run 64 times, on the state and the answers to sends that the first run found. It compares results, writes, sends, logs and errors, and names the handler that differs.
The order of writes is left out, since the broker sorts them, and so is all that a run with an error did.

A second run would not do. Go starts a small map at one of eight slots, so two keys come in their usual order seven times in eight. With 64 repeats one such call passes once in 6,000 tests.
Copies of the whole network would repeat every proof too, and could not name the handler.

## Naming the service on a ledger

The validators used to exit with no word of the cause, so `doctor` found only silent nodes. The manual's cure was for two builds, and here would have moved every node's data aside.

| Option | Judgement |
|---|---|
| Name every service that ran in the block | It costs nothing, and on a busy ledger it names them all. |
| Run the block again many times, as the kit does | It names the handler, but misses two builds, and a full block would take a minute. |
| Compare results before the block is decided | The admin could then skip the call. It changes consensus, and every block would pay for it. |
| A checksum of each service's effects, which nodes compare after a dispute | Chosen, and the only one built. It is a CRC of what a run writes and returns, and no part of the result. |

A node with no quorum now stays up and signs nothing, since the others need its checksums and `doctor` needs its reason. The way out needed no new command: `ferry restore` already makes one node's data the truth.

## Left

The checksums are in memory, so a node that is restarted during a dispute no longer names the service. In the kit, a first run that panics is not repeated, since the panic may be the ledger's own. A coarse reading of the clock, such as the date, is the same in every repeat. The simulated ledger still runs a handler once.
