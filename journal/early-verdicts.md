# Early verdicts

## The problem

A call's third block only applies what its destination has decided. An app that shows the answer to a waiting person, or makes the next call from outside the ledger, waits for that block and needs nothing of it.

## The design

The receipt lies in the source's mempool for about half an interval, verified. Nodes already stream such calls for [early offers](early-offers.md), so they stream receipts in the same way, and a gateway believes enough of them that agree.
It changes no block, so it needs no rules. Beside an older node or gateway an app hears the outcome in its place.

| Option | Why not |
|---|---|
| Send the outcome itself sooner. | The callback has not run, and a freeze could keep it from running. |
| Add it to `Outcomes`. | That stream has a cursor and no gap. A mempool has no history to resume from. |
| Ask the destination. | An app has no token there, and a relay cannot read a receipt. |

A node shows a receipt only if the delivery's ack is of this ledger's own history. A source that was put back may have given an index to a second call, which would otherwise hear the first one's verdict.
It also reads the call's record, which gives the key and leaves out deals, whose legs decide nothing alone. A gateway listens for a service only while someone has asked within a minute, so others pay nothing.

The ending of a deferred call has no early verdict. Such calls wait for seconds or days, and a block is nothing to them.

## What it gains alone

Two ledgers of four validators with blocks of 250 ms, on four cores of a busy machine. Each of 1,500 calls to a contract is timed to its verdict and to its outcome, in three runs.

```sh
go test -tags long ./client -run '^$' -bench EarlyVerdict -benchtime 1500x -count 3
```

| | Median, ms | p99, ms |
|---|---|---|
| Outcome | 422, 429, 405 | 565, 682, 535 |
| Early verdict | 304, 269, 281 | 528, 572, 406 |

The gain is the receipt's wait for its block, so it is half an interval on average and depends on the two ledgers' phases. Its cost in CPU was not measured.
