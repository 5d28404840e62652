# Decoding ahead

## The problem

A block runs its handlers one at a time, and those that average over 50 µs share half of each interval. Go's `encoding/xml` takes about 100 µs to read one
pacs.008. So a hub whose contract reads its payments stopped near 4,600 calls/s on any number of cores, and used two thirds of one.

## The options

| Option | Why not |
|---|---|
| Shard a ledger | Keys, deals, proofs and restores would all have to span the shards. |
| Run services side by side | A hub has one busy service. |
| Run `Execute` speculatively, and redo it on a conflict | A hub's calls all touch a few accounts, and each redo would parse again. |
| A handler with no state, `Decode`, which runs ahead | Chosen. It needs no rules version, since a block's result is that of running it as the first lines of `Execute`. |

## The design

**The block never waits for a helper.** At a call's turn it takes the value if that is ready, and otherwise runs `Decode` itself. To wait would have saved
a second run now and then. But a hang would then be on a goroutine that the watchdog does not time, and a helper that the kernel has paused would pause the block.
A panic on a helper is dropped, and comes again at the call's turn, where its stack is logged. Helpers pass over the six calls that are next, so the block's own core decodes
those, and little is done twice.

**A stack overflow on a helper ends the process with no call's name.** The crash's stack shows that it was a helper. The next process then runs nothing ahead for a minute,
and names each run before it starts, as it does after any crash that it cannot place. So such a call costs one restart more than it would in `Execute`. Nothing runs ahead
while a service rests, or in a block that has an order to skip.

**The block guesses its next 512 turns,** by going round routes and pairs as its scheduler does, and guesses again half way. To decode each delivery as it arrives would
have been simpler. But once a backlog forms, calls come from the store, and a hub would have fallen back to one core just when it needed four.

**A large block is no overrun.** A validator fails a block whose long runs have taken three quarters of an interval, and then takes the service for as slow as those runs.
The calls that a block decodes itself are long runs. So a large block could be cut again with a quarter of the calls that would fit, which left a larger one to follow.
Long runs under 500 µs now fail no block in which their service averages under 50 µs.

What is left: a `Decode` that never returns, for a call whose turn never comes, keeps one helper's core until the node restarts.

## The result

`experiments/decoding/ceiling.sh` holds a hub's one validator to four of an AMD EPYC's 32 cores. Its contract reads a pacs.008 of 2.2 KB token by token, and checks two accounts.
The builds ran in turns, three times each. No trial broke a promise. The first build has `Decode` too, and no helpers.

| | Offered | Outcomes a second | Cores | Refused in that window |
|---|---|---|---|---|
| At the call's turn | 7,000 | 6,458, 6,254 and 5,654 | 0.68 | 2,225, 1,600 and 3,271 |
| Ahead | 26,000 | 25,785, 25,287 and 25,187 | 3.2 to 3.3 | 2,775, 0 and 6,117 |
| The same, just after a rise from 500 to 15,000 in 4 s | 15,000 | 15,451, 13,192 and 14,168 | | 0, 0 and 3,192 |

These trials came before the change to overruns. A smaller trial logged such an overrun during its rise, so that may explain the refusals, but they were not traced.

Decoding is 71 to 76% of that validator, or about 95 µs a call against 70 on one core. That rise is probably runs that were done twice, and cores that share their hardware.
At that cost four cores give 31,000 calls/s. Guessing turns is under 2%.

Ferry's own hashing and encoding stay on the block's goroutine. All hashing is 3% of this validator, and the block's goroutine is a fifth, most of it decoding. So the cores are the limit, and not that goroutine.
