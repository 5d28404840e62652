# A worker that returned to an expiring backlog executed nothing

**Found by** an independent tester, a model. It was a regression under rules 8.

**How it showed.** With blocks of 1 s and a finality of 2 s, a webhook's connector came back after 65 s to 60 calls a second with timeouts of a minute. While another pair got votes, this one executed nothing for 80 s, and 4,389 calls expired. Rules 7 lost 660.

**Cause.** Rules 8 [left the margin to the gateway](../giving-up.md), which keeps it by passing calls. But a pass is a vote, and counts only in its round. In such a backlog every block ends a round, and the gateway reads a block only once it is final.
So every pass was void. The first guess was that [the wait for passes](../webhook-order.md) was too slow, but a lone worker's ballots are void in the same way.

**Fix.** The gateway has one late round in which to pass a call. If the next is late too, with no pass and no deciding vote between them, the ledger sets the margin. That holds the round open, and passes count again. No call is offered that was hidden before.

| On paper | Why not |
|---|---|
| Let a pass count from an earlier round | A lone worker's gateway may pass nothing until one of its votes has counted. |
| Have the ledger set the margin if finality takes a block or more | A slow node or link delays a ballot just as well. |

**Cost.** The margin comes one round later than under rules 7. These are the calls that were rolled back in one run each, beside other work.

| Webhook | The same under rules 7 | PostgreSQL | Webhook, with blocks of 250 ms |
|---|---|---|---|
| 900 | 630 | 1,200 | 455 |

`late-votes`, where passes do count, rolled back 1,738 and 1,904 calls in two seeds, against 1,916 and 1,956 before. It executed 7,798 and 6,070, against 10,319 and 5,130. The rest were refused, and that swings as widely between runs of one build.

**Test.** `TestABusyPairRecoversThoughItsGatewaysBallotsAreAllVoidW4`.
