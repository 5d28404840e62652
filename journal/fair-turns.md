# A turn is charged for what it takes

An independent tester, a model, found that one pair which asks for large results gets another member's calls refused. Routes took turns by calls, but the block ended on bytes.
128 results of 256 KiB fill 32 MiB, so every other route also got 128 steps of 20,000.

| Option | Judgement |
|---|---|
| A fixed part of the bytes for each route | It wastes what quiet routes leave, and with 300 members a part is less than one result. |
| Go on with small calls once the bytes are spent | Nobody knows that a result is small until its handler has run. |
| A heap of routes by what each has used | It is exact, but every call pays for the heap. |
| Round robin in which a large turn is paid for afterwards | Chosen, and the only one built. Small calls keep their order, and write nothing more. |

Under rules 5 a turn is worth one step and `Bytes / Steps` bytes. A route that took n turns' worth of either sits out n - 1, and so does a pair within its route.
Sitting out is no step, so large results alone still fill the block. It costs a map update, and a full block has about as many of those as it has steps.

What a ready route owes is kept in the agenda. Without that, routes whose single calls fill a block start each block level with the rest: in the test of that, 1 of 10 small calls was decided in two blocks.
Held pairs are asked first, once each, so many with large results could fill a block before any turn. They now get a quarter of its bytes, as of its steps. Without that, 0 of 5 small calls were decided.

## Figures

`scenarios/big-results.toml`, with blocks of 1 s. Each row is one run at low priority on a machine of 32 cores, of which other work took 16 to 24. Trust the counts more than the times.

| Run | Small calls refused, of 50,000 | Their p99 in calm, s | From 15 to 38 s | In the whole run | Slowest large call, s |
|---|---|---|---|---|---|
| Before | 18,935 | 2.01 | refused | refused | 33.5 |
| After | 0 | 2.01 | 3.00 | 2.90 | 32.4 |
| After, seed 7202 | 0 | 2.02 | 2.05 | 5.84 | 38.3 |
| After, with both flows on one route | 0 | 2.33 | 3.12 | 3.10 | 32.0 |

The large results need 31.5 blocks at the least, so they lose nothing. In the second run under 1% of small calls missed a block from 10 to 38 s. Then builds took all the cores,
and calls were late at every hop, even into their own ledger. On one route, most small receipts lose a block on the way back, since a route is first in, first out and carries 32 MiB a block.

## Left

What a pair owes is forgotten at the end of the block, because keeping it would write the pair's record for each turn that it sits out. So if one call from each of a route's large pairs
fills the block, which takes 128 by default, that route's small pairs get one step a round. Other routes are not affected.
