# Changing nodes across an ocean

Three [runs of `trade`](many-members.md) missed their target at one hub, whose relay and gateway must turn to a node 210 ms away while their own restarts. Nothing there was short of CPU or bandwidth. The time went in round trips, one after another.

## The tails of 200 routes

A relay that changes nodes lacks the last block or two of every route. It read them four at a time, which is 50 round trips. The floor is one, and the time for the bytes.

| Option | Why, or why not |
|---|---|
| More reads at once | A node charges 8 MiB for each, so 64 were refused, and twelve still take 17 round trips. |
| A watch names the cursor, and the node pushes what follows | It needs no request at all. But a standby that takes over has its watches already, and the node would have to push backlogs under its rules for slow links. |
| One request with one answer | The answer is bounded by its charge, so a hub's 10 MB take three round trips. On a slow link no cursor moves until 4 MiB have crossed. |
| **One request with a stream of answers** | Chosen. The node holds one answer at a time, so one charge covers any number of routes, and the relay forwards each as it comes. |

Only the first and the last were built. A read waits a sixteenth of a round trip for company, since the first four would otherwise go alone and keep the rest waiting.
The node leaves out a route that would have to rest behind other relays. Whatever does not come is read alone as before, and that also serves for a node of the fourth release, at one round trip more.
The request carries no announcements of keys, since 200 of them would take several round trips on a cold connection.

`experiments/members/outpost.py` has one such hub with 100 routes. A first pair of runs gave 8.3 s for the slowest call with twelve reads, and 4.4 s with one request. I believed that, and it was wrong: in the second run the relay had never changed nodes.
With the fault moved later, a run with one request had 8.7 s, for the reason below. So this change's own gain was never timed. On 75 hosts the hub's slowest call took 6.4 s with it, and 10 s with four reads at once.

## The gateway still went round its nodes

After its move the gateway left three nodes in a row, each after 1.5 s, as withholding a block. Its request for blocks waited behind a megabyte of batches, so the two directions of each cold connection warmed up one after the other. Six round trips had been allowed for both.

Now a large request to a new far node waits a sixteenth of a round trip, which lets the streams reopen first. The node also has twelve round trips for its first blocks. A liar 210 ms away can therefore withhold them for 1.3 s longer than before. The two parts were not run apart.

These are `outpost.py` with six members and seven relays. Both builds ran at once on a busy machine. *Left* counts the nodes that the gateway left as withholding, in the whole run.

| Seed | Load average | Left, before | After | Slowest call while patching, before | After | Calls over 5 s, before | After |
|---|---|---|---|---|---|---|---|
| 81 | 480 | 3 | 0 | 12.9 s | 11.9 s | 28,564 | 20,146 |
| 82 | 200 | 4 | 0 | 3.9 s | 4.1 s | 0 | 0 |
| 84 | 80 | 4 | 0 | 10.5 s | 6.0 s | 13,789 | 2,832 |
| 85 | 50 | 3 | 0 | 8.7 s | 4.5 s | 12,600 | 0 |

Only with seed 85 did both runs restart the same node, the near one. With seed 82 the earlier build had 9,726 calls over 5 s before the fault, and with 84 the later had 1,783. Seed 83 was cut short.

## Other round trips

The logs showed the rest. Their gains are counted in round trips, and none was timed alone.

| Cost | Cure | Gain at 210 ms |
|---|---|---|
| A new connection had 400 ms to answer, and its handshake takes two round trips. So every client gave up its first far node as silent, and dialled a second. | The time that TCP took to connect stands for the round trip until there is an echo. It may only lengthen the wait, since a proxy connects at once. | 400 ms |
| A relay waited for a stream's greeting, and then asked for its routes' heads and cursors. | The first request asks for them. | 210 ms |
| A gateway turned to the next node in its own order, which was 85 ms away although three stood beside it. It came back after 2.6 s. | A node that is known to be much nearer goes first, unless it has just failed too. | The detour |
| An app whose gateways were all down doubled its pause up to a second, and tried them in turn. It could be 2 s late for one's return. | A refused connection loads nobody, so the pause then grows by an eighth. | About 0.6 s at worst after an outage of 2 s, in place of 2 |

## What is left

- **A gateway uploads on a cold connection,** and waits for each request's answer. Its calls took 2 s to be saved for two seconds after the move, against 0.5 s. Only traffic keeps a window open.
- **A crew's copy joins anew at another gateway,** which takes a block before its first offer. It cannot simply keep its lots: a vote from its old stream might land beside a later one from the new stream that assumed another answer.
- **A far node catches up at two round trips a block,** one for the decision and one for the transactions. Its first six blocks took a second each, and it voted again after 9.8 s. No call waits for that, since its clients have gone elsewhere.
- **A relay has no open connection to a second node.** One would save two round trips, for twice the connections.
