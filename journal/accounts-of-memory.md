# Accounts of memory for nodes and gateways

Limits counted requests, and a request could hold a block of any size. So [look-ups ended validators](bugs/look-ups-end-every-validator.md), and [one token filled its gateway](bugs/one-token-fills-its-gateway.md).
Only the chosen designs were built. The others fell on paper.

## A node

| Option | Why not |
|---|---|
| Charge each read its block's size | The size is known only once the block is read, and an archive tells none. |
| Charge the largest size seen lately | A client reads small blocks, and then large ones. |
| Lend blocks from one account until they are sent | A follower waits for its gateway, which waited for its app. Thirty-two unread streams would have had the whole account. |
| **Share reads, make a few at a time, and keep no block while waiting** | Chosen. |

A follower has only a weak pointer between two pieces. If the block has gone it is read again, perhaps from another copy with other sentences in its events, so a checksum guards the join.

## A gateway

| Option | Why not |
|---|---|
| Fewer turns for each token | A read that hangs at the archive holds a turn and no memory. Four of them would stop a token's other reads. |
| Wait for room with the answer in hand | That is the memory that was to be bounded. |
| Refuse by token | A paused copy of an app keeps its siblings out for good. |
| Reset whatever is unread | An app on a slow link asks for the same answers for ever. |
| **Let go of everything, wait, and begin again from the cursor** | Chosen. A request that cannot begin again is refused. |

A request may take any amount while its token's *other* requests are within their share. So a block that is larger than the account is still read, alone. An answer that has stalled is reset only when room is wanted by another connection, or by another kind of request.

A request that changes something is never told `GATEWAY_FULL` for want of room for its answer, since that would say that nothing was saved.

## One party at its worst

A model ran each party for five minutes against real processes, with `RLIMIT_DATA` at the chart's requests: 2 GiB for a node, 512 MiB for a gateway and 256 MiB for a relay. Twice a second a bystander made a call of 20 KB, waited for it, and looked it up, with no second try.
The party did one thing after another, and never two at once. All shared four cores, and each row is one run.

| Party | Engine | Processes ended | Bystander's calls that failed | Its slowest | Peak MiB of a node, a gateway and a relay |
|---|---|---|---|---|---|
| A peer: 2 million calls to invented services, large calls, cancels, keys, empty segments, 150,000 held pairs | simulated | 0 | 0 of 582 | 1.7 s | 449, 92, 82 |
| The same | CometBFT | 0 | 0 of 578 | 1.6 s | 430, 91, 79 |
| A relay: reads, large and small junk, unread watches, 8,000 connections | simulated | 0 | 0 of 594 | 3.3 s | 491, 140, 80 |
| The same | CometBFT | 0 | 0 of 589 | 2.7 s | 478, 145, 80 |
| A token, as below | simulated | **the gateway, 7 times** | **over half** | | 735, at its cap, 134 |
| The same with a gateway of 2 GiB | simulated | 0 | 0 of 611 | 5.6 s | 757, 1,859, 180 |

The token's ledger had blocks with 25 MB of results. Each peak below includes what the load before had left.

| The token's load | The gateway's peak MiB, with 2 GiB | With 512 MiB |
|---|---|---|
| 1,800 unread streams over HTTP/1 | 391 | runs on |
| 4,000 over HTTP/2 | 432 | runs on |
| 200 readers of old outcomes and logs | 493 | ends |
| 6,000 unread look-ups | 481 | runs on |
| 400 look-ups at a time | 601 | ends |
| 64 proofs and 64 listings | 577 | runs on |
| 700 large requests at a time | 844 | ends |
| 100 half-sent requests of 7 MiB | 831 | ends |
| 32,768 idle streams | 1,629 | ends |
| 8,000 idle workers | 1,859 | ends |
| 34,000 waits | 1,247 | ends |

So the aim was missed for a token. Its documented limits do not fit 512 MiB: the stacks of 32,768 streams take 550 MiB, and 128 MiB of uploads take 380 in buffers that double.
To fit, those limits would have to fall about eightfold, for every member. To size them by a hard limit on the process would need a way to detect one, and the chart sets none. Neither was built, and it is a known issue.
Streams and waits together, or 32,768 workers, were not tried, and by these figures would pass 2 GiB.

## A peer that ignores the offer of room

This stays open, since no check at the destination can mend it. A sound source with one call of 32 KiB on each of 256 lanes put 8 MiB into inboxes that allow 512 KiB, four times what the liar of
`TestR28TheAllowanceBindsAPeerThatIgnoresItsOffer` sends. With one lane it put in 288 KiB. R28 lets every pair have something, so that a stuck pair stops no other, and a source names its own pairs.
A liar that is held to R28 would only use more lanes. A bound for the whole route needs a new feature on routes, and a liar would not name it, for as long as peers that lack it are served.

## A gateway that knows its memory

This mends the miss above. The chart now passes its request in `GOMEMLIMIT`, so nothing has to be detected.

| Option | Why not |
|---|---|
| Have the chart request what the limits add up to | That is about 8 GiB for a process that usually has 60 MiB, and HTTP/2's windows are not in that sum. |
| Scale each limit to the memory | All kinds at once must fit, so a token would get 4,096 streams in 1 GiB, and a hub's bytes an eighth of their room. Whatever no account knows would still be unbounded. |
| One account of bytes for all kinds | A token's waits for a dead peer would keep out its calls to the others. |
| **Measure what the process keeps, and let no share hold more than is spare** | Chosen. It is the rule of the halves again, and the measure includes what nobody has thought of. |

Caches and the operations that wait for a block are fixed parts of the limit. The loads below are those of the test, with `-greed`, on four cores that they shared with the gateway and a busy machine.
Each cell is one run's peak resident MiB, with about 60 of the program's own pages. A load's figure includes what the one before had left.

| The design, and the memory given | Idle streams | Large batches | Calls whose answers are unread | All nine loads at once |
|---|---|---|---|---|
| None, as before | | | | 2,153, when the test stopped |
| Shares, and streams that are held back are reset; 512 | 461 | 479 | **615** | |
| The same; 1,024 | 754 | 886 | **1,064** | |
| Shares, and [a charge for each stream's backlog](../experiments/memory); 512 | 410 | 479 | **610**, 474, 472 | 478, **866, 518** |
| Shares, resets, a brake on input and wider margins; 512 | 346 | 438, 435 | 459, 451 | 438, **536** |
| **The same; 1,024** | 658 | 799 | 839 | 889, 791, 798, 847 |
| The same, for five minutes in all | 758 | 808 | 903 | 952 |

So 512 MiB is still too little for all at once, and the chart requests 1 GiB. A sound batch of 5 KB calls at full speed takes 330 MiB too.

Two guesses were wrong. I thought that a reset after each collection would be soon enough, but a hundred connections fill their windows within one. I then thought that a stream could be charged for its backlog.
But a connection's reader runs ahead of handlers that have yet to be scheduled, and 278 MB of that run's heap was such data. Only the socket is ahead of that, so the brake is there.

**CPU is not shared out.** Beside each single load, another token's calls never failed, and the slowest took 8.2 s. Beside all at once they took up to 10 s. In three runs of five some were `UNAVAILABLE`, since the gateway had fallen behind its ledger or a handshake had timed out.
The load had the same four cores, and that was not told apart from the gateway's own work. `TestATokenWithFewRequestsGetsItsShareOfABusyGateway` shows that the CPU goes by requests and not by tokens. Half-sent requests, HTTP/1 and documents were not tried.
