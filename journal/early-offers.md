# Early offers

## The problem

A contract's call takes three blocks, and a worker's took four: one of the destination to deliver it, and another for its vote. The worker's own time is 5 to 40 ms, so nearly all of that
second block is a wait for its slot. A delivery usually lies in the mempool for about half an interval. If the worker sees the call then, its vote makes the same block.

## Who says that a call is coming

| Option | Why not, or why |
|---|---|
| One node tells the gateway. | The digest would keep a false vote from counting, but one lying validator could have a bank reserve money for calls that nobody made. |
| The gateway checks the delivery's proof. | It needs every peer's trust root, and whole deliveries, of which the worker's calls may be a small part. |
| `Inbox` also reads the mempool. | Its nodes must answer alike, and their mempools differ for a few milliseconds just when the gateway asks. |
| **Enough nodes each stream the calls, and the gateway counts.** | Chosen. It listens to the nodes that agree on its reads, so it leaves a hung or lying one when those do. |

The payloads cross as often as before, since the read that follows finds no call. But each gateway with a copy hears all of the service's calls, and not only those of its lots.

So an offer is false only if its source attests two histories, as one that is put back from a backup does.

## What keeps a false offer harmless

A digest on each vote is not enough. A vote may count on its pair's earlier votes (W3). The first call may arrive with other content, and with a deadline so old that the ledger takes it never to have been
offered and ends no round. The second call's vote, which counted on the first, would then stand. So one digest covers every call up to the vote that is not known to have arrived, the ballot is all or nothing, and a pair has one early run at
a time. That costs no time: the pair's next calls cannot arrive before this run's do.

The ledger keeps nothing of a ballot that comes too soon. The gateway holds it, reads the calls when they arrive, and casts it again as a plain one. A vote that was stored for a call that may never come would need a bound and a way to expire.

The worker does not repeat the digest. If it did, a ballot that lacked it would have to be either refused or trusted, and the gateway cannot always tell an early run from the same call offered again. In its place the run's round
has one bit flipped. The gateway that knows the run flips it back and adds the digest. Anywhere else the ballot is void, as one of a past round is. No ballot is refused for how its call was offered, and a worker that asks needs no new code to vote.

## Reservations

One in memory is given back at a `restart`, which may now have no offers, or when the stream ends.

A row that shared copies reuse is harder. A void that one copy hears says nothing of another copy, which may have voted with the same row since. Nor can the call's deadline alone end it, since the ledger's clock is not the database's, and may fall.
So the PostgreSQL connector stamps a row at each early offer. If the call has not arrived by its deadline, it disbands the crew, which voids every vote on its way, looks again, and releases the row if the stamp is the same. This needs nothing of the copy or the gateway that made the offer.

At first it waited only ten seconds. A sound call that came later was then released and reserved again, though apps were told that `reserve` runs once, and one that forwards the call would have made two.
A call that is past its deadline is never offered again.

An offer that differs from such a row is refused, and its verdict releases the row. Replacing the row would save that call, but is wrong when the new offer is the false one, and would take a second mechanism for a case that needs a source's fork.

The webhook connector does not ask. Its services were told to answer a repeated offer with their first vote, and to free a reservation only at a verdict. They would give a false call's vote to the true one.
It would take a new kind of request, which each service must say that it handles.

## What it gains alone

`ferry bench scenarios/worker-wait.toml`, with the seeds 67, 68 and 69, on four cores of a busy machine. The builds ran in turn, and these are the calm window's figures.

| Build | Median, ms | p99.9, ms | CPU a call, µs | Of that, gateways |
|---|---|---|---|---|
| Before, 6eb2b80e | 652, 661, 672 | 1,021, 1,043, 1,046 | 2,829, 2,895, 3,034 | 706, 697, 743 |
| Early offers, 3033e65a | 424, 464, 417 | 777, **1,040**, 773 | 3,020, 3,150, 3,186 | 849, 887, 902 |

That is one block of 250 ms, which is all that there was to gain. It costs 5 to 9% of CPU, mostly in gateways, which now read and answer for each delivery where they did for each block. Other trials shared the cores during the first two seeds.

## What was found on the way

A lone stream learns that it holds the baton only from its next read, and makes none while no call waits. So at first the second call of an idle worker was never offered early. A stream now reads once its worker has voted.

The audit then found votes that counted on more calls than had run, in one run of several. A read that was to compare an early run's calls came back after that run's ballot had landed, and was taken for an ordinary read.
So the calls were offered twice in one round, and reserved twice. A read now keeps the purpose with which it began.

Two things made a pair give up more calls after an expiry than W4 allows. The margin for passes counted a delivery's wait for its block as the worker's time, and an early ballot on a call that arrived expired counted as a late vote.
Overloaded trials of `instant-small` showed that as calls that stalled too soon. `scenarios/worker-expiries.toml` had 102 such violations in one trial, and with both mended it had none on five seeds. They were not measured apart.

The audit's judge found 287 verdicts that rested on no vote, because its Go workers saw the flipped round and it took that for a later one. A program that follows the protocol's words on rounds could do the same, so `Work` shows `Vote` the true round.
