# Admission by credit

## The problem

A gateway took every call until a [stated queue](stated-backlogs.md) had been long for two blocks, and it never looked at a call's timeout. So whatever came in an overload's first seconds was saved, and
a queue that nobody states, at a link or at a worker with no concurrency, met no refusal at all. When eight members stepped to four times what a hub carries, 5,963 calls expired or stalled.
When the CPU was offered ten times what it carries, 76,000 calls were saved in the first 10 s, and 350 a second ended.

## The design

[Admission](../docs/internals/admission.md) describes it. A flow's credit is a rate times a wait. These were the choices.

- **The grant is a rate, and not a number of calls.** An earlier trial gave each gateway an allowance for bursts, and found no number that suited both a flood and a cut-off. The two differ in their timeouts: a burst that may wait
  for ten minutes harms nobody. With a rate, each call's own timeout says how much of it may be used.
- **It goes in the load message,** whose end earlier rules ignore, so it needs no new feature. Its notice has a kind that earlier gateways pass over.
- **Only a peer whose calls wait gets the measured grant.** A delivery that is over its intake rate also counts as passed over, so one peer could otherwise lower everyone's grant.
- **Ages come from counts.** The gateway notes when the n-th call came, and takes calls to leave in order. That needs no record for each call, and covers other gateways' calls.
- **Nothing holds a peer to the inboxes' allowance.** A proposer that left out its deliveries [stopped sound routes for good](floods-check.md#the-allowance).

What went: the limit that was steered in calls with its four cases, the guess at how many calls are on their way, and the limit from one block's speed. What stayed: the test of whether a queue drains, since
an outage and a flood leave the same queue, and the broker's timing of a peer that states nothing, which is part of rules 6. So the gateway's rule did not shrink. It was 234 lines, and is about 410.

## Figures

Each is one run on four cores of a busy machine, with the load on the same four. `flood-short` confines the network to two of them.

| `flood-short` | Saved in the first 10 s | Outcomes a second then | Later |
|---|---|---|---|
| Before | 76,288 | 350 | 2,840 |
| Grants and timeouts alone | 91,483 | 516 | 3,093 |
| A starved ledger also saves only what its peers end | 67,489 | 344 | 3,399 |
| It also signs only 1,024 calls, or four times its last block | 46,365 | 837 | 3,027 |
| The same with twice | 50,479 | 1,768 | 3,100 |
| Four times, and starved from its first slow block | 45,466 | 1,741 | 3,309 |

**All rules below the second row are [out again](../experiments/overload/README.md#rules-for-a-floods-onset).** They took a late block for a slow one, whatever its cause. `backpressure` on a crowded machine had 1,138 calls refused as an overload.
In the model, a pause as a load begins does the same: the pace from before makes any queue look like a surge. A sound burst must be refused nothing, and `flood-short` missed its target with them too.
The figures for `flood-short` and `trade-small` under [Misses](#misses) were taken with these rules, and have not been taken again.

| `surge` | Expired or stalled | Outcomes a second in the flood |
|---|---|---|
| Before | 5,963 | 1,399 |
| Grants, with half of each timeout | 0 and 37 | 1,375 and 1,410 |
| A third of that wait once calls are refused | 0 | 1,462 |
| The same in a flood only, with four new seeds, on a later build | 0 in each | 1,307 to 1,349 |

A hub that hung for 20 s had no call refused, with three new seeds.

A worker whose database slows tenfold, with timeouts of 10 s, is a real trade-off. It answers more in longer runs, but its slowest pairs wait three times as long as the middle one.

| A flood's calls are kept to | Executed a second | Expired or stalled after the first 15 s |
|---|---|---|
| A third of their timeout | 91 and 73 | 0.7% and 1.0% |
| A quarter, but a jam's refusals did not count as a flood | 40 and 54 | 0 and 0.3% |
| **A quarter** | 40, 41 and 40 | 0, 0 and 0 |

A refusal costs an app less than an expiry, so the last won. A third of the calls that were saved in the first 15 s still expire or stall.

## Misses

These are of the first version. [A later entry](sound-calls.md#the-targets) has the present ones.

- **`flood-short`** should end 70% of its lasting rate in its first 10 s, with a p99 excess under 10 s, and refuse nothing afterwards. With a new seed it ended 35%, with 32 s, and refused 1,017 calls afterwards.
  The load was 23 s late by then, since the hub's gateway lacks the CPU to read and refuse 12,000 calls a second. Cheaper refusals come next.
- **A hub with links of 50 Mbit/s** now fails no other member's call in a flood, but their p99.9 is 7 s at its onset, where the aim is 3.
- **A third of `trade-small`, on cores that it saturates,** had 416 of its cut-off's 39,777 calls refused, and ended 1,748 a second. A build without credit, and without that day's other changes,
  refused none and ended 1,985. No call expired in either, and each ran once. Two earlier versions refused 386 and 901.
  The whole of `trade-small` and `instant-small` have not been run with credit.

## What I got wrong

- **A cap of 30 s on a long timeout's credit.** One block that passes over a route gives it an equal part of the hub's output, and 30 s of that is less than a sound manifest. It went before it was measured.
- **I let the grant rise at once.** A hub with narrow links has a block with room now and then, which stated the whole capacity again, and 1,263 calls of a flood expired. It now at most doubles in a second.
- **Expired calls show no pace, so a flow whose calls all expired passed for an outage,** and lost its limit. Any receipt now shows that the peer is there.
- **The limit on what is signed did nothing at first,** even at 256 calls. Services with no backlog may pass the window, and a flood of small batches never has one.
- **A pace that remembers 2 s** made a ledger with blocks of 3 s alternate between full and nearly empty ones, and cost it 30% in the model. So did a memory of 10 s for what a block has run.
- **I shortened the wait after any refusal.** A thin flow on busy cores then went on refusing for half a minute.
- **The trip followed a slow link's queue upwards,** so that calls were never late. It now rises only while the open calls do not.
- **A limit that follows the pace chokes a callee that is merely slow.** In the model it fell to 40% of its calls for good. The probe in `ages.go` ends that.

## Known issues under load that remain

| Issue | Why |
|---|---|
| The first seconds of a surge | Nobody knows what a worker, a link or a shared core can carry until it has been tried. A hub in `flood-short` ran a calm block in 17 ms, and needed 8 s for one that was ten times as large. The only cure is to hold a burst for a round trip or two, which would make every sound cut-off late. |
| Hundreds of stuck callees | A stuck callee looks like an idle one, and room for every first call has no bound. A grant is for the route, and does not tell them apart either. |
| Uploads at a narrow link | The gateway cannot tell many honest addresses behind one link from as many that hold its memory on purpose. Credit is for calls that have arrived, so it does not bear on this. |
| A peer that ignores its offer or its grant | It gets no more turns for that, but it can fill its window. To leave its deliveries out [stops sound routes](floods-check.md#the-allowance). To drop its payloads and roll the calls back would hit sound peers too: one that has not heard the offer, or has many pairs, sends just what a liar does. The window is what the ledger has promised to hold. |
| Calls that end as `stalled` | [Offering them](bugs/calls-near-their-deadline-stall-unoffered.md) costs a round of votes that is then void. It follows an expiry, which credit makes rare. |
