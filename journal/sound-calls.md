# When a flow has shown a limit

## The problem

[Credit](credit.md) refused sound calls: 163,162 in [the first trial on 75 hosts](instant.md), with words such as "the limit is 11 calls on their way", and thousands in disturbed trials of `instant-small`.
Each cause took what a flow had happened to pass for all that it could. Such a limit lowers the pace, and so confirms itself.

The gateway's model had blocks of 1 s, steady rates and one trouble at a time, and showed none of it. Two new models have blocks of 200 ms and random arrivals. One varies the latency and the rate.
The other has hosts stand still or crawl for up to 4 s, during bursts of up to five times the rate. No call would expire in either.

## The causes

Each row was measured with the rows above it in place.

| Cause | Remedy | Refused in the model, before and after |
|---|---|---|
| Calls that took 3 s of a 10 s timeout made a flow behind. On a thin route its limit could not cover the round trip. | They must have used half of their timeout. The first limit is 64 calls at least. | 9.5% of calls, and none |
| Two bad seconds foretold a long wait, which made a jam, whatever the timeouts. | The wait must have come true, or the queue have lasted for 5 s. | In 70 of 600 runs, and in 3. Those had over 4 s of trouble, which the test now leaves out. |
| A hub that crawled shared what it had just decided among all its peers, and that grant took effect at once. | A grant falls by a tenth in a second, unless the flow is flooded. | In 102 of 600 runs, and in none |
| A source whose own blocks were late blamed its peers. That was half of the refusals in [the second trial](where-the-time-goes.md), and none of those routes had a call expire. | Its own delay counts twice towards the trip. | 354 calls at 30 a second, and none |
| After an overload, a flood's limit of a quarter of the timeout was under the latency, and so kept the flow flooded. | It widens to half while no queue is stated. | 5,384 and 11,392 calls, and none |
| Idle time counted towards a queue's age. The audit had one refusal that fits this. | An idle flow has kept up. | 127 calls, and none |

On real processes, `standstill` had 540, 283 and 182 calls refused before, and has 3, 0 and 0. The 3 were while everything crawled on one core of a disturbed machine.

## What it costs

The first seconds of an overload look like a crawl, so each remedy lets more of them in.

| `surge.py`, one run each | The flood's calls that expired or stalled |
|---|---|
| With the first remedy only | 0 |
| With grants that fall slowly | 407 |
| Instead, grants that fall at once after 4 s of low words | 702. Only one of the four proposers knows of the queue, so the word is mostly high. |
| **Slow grants, and a stated queue limits at once if the flow passes more than usual** | 11. Later builds had 74, 140, 0, 193, 7 and 342. |

No standstill makes a flow pass more than usual, so the last rule refuses nothing in the models. It first did, because a period with a gap had lowered what counted as usual.

A worker whose database slows tenfold now loses about 900 calls at the onset, where it lost 291.
I first let a flood's limit widen at once. But a worker is swamped only while its queue is long, so the limit doubled whenever it had worked, and 0.1 to 0.4% of the later calls were lost. It now takes 20 s.

`flood-short` now saves 80,000 to 134,000 calls in its first 10 s, where it saved 72,000 to 89,000. Their p99 excess is 52 to 62 s, where it was 46 to 67. The machine was disturbed in five of those six runs.

## Why `flood-short` is missed

Its two cores end about 3,500 calls a second, and 40,000 are offered. A call takes three blocks, so nothing can show the limit for 2 s, and by then 80,000 have come. The target allows about 30,000.
Only a slow start could keep to that, and it would make every sound burst wait for several blocks.

I tried the harshest one that seemed bearable: 256 calls for each gateway, and then twice its last block. It still saved 70,000 calls, ended 1,150 a second against 240, and had a p99 excess of 45 s against 49, in one run each.
The kernel gives the hub an eighth of the cores for a third of the work. Its gateways cannot even read their calls, so the load was 24 s late. That counts as excess, and is why calls are still refused afterwards.
The code is the part of [`onset.patch`](../experiments/overload/README.md#rules-for-a-floods-onset) that bounds what is signed.

## The targets

| Case | Target | Result |
|---|---|---|
| `surge`, seeds 6501 to 6503 | None expires or stalls | None |
| The last build, seeds 6504 to 6506, on a busy machine | | 0, **5** and 0, of about 51,000. An earlier build had 17 with seed 7301. |
| `outage`, the same seeds | None is refused | None |
| `flood-short`, the same seeds | 70% of the lasting rate, a p99 excess of 10 s, and none refused afterwards | **11, 12 and 15%; 62, 52 and 59 s; 3,980, 2,369 and 3,864** |
| `surge.py` | No other member's call fails, and their p99.9 is under 3 s | None failed. **3.01**, **4.6** and 2.8 s, and with the build before **3.6, 3.2 and 3.7 s** |
| `database.py` | After 10 s, under 0.1% of saved calls expire or stall | None did. |
| `load.list` | Right | All five, in one run |
| Every disk stalls for a minute | Normal 15 s later | Twice normal after 10 s. In a third run, which shared its cores with three other networks, no call was missed by then, but p99 was 1.3 s against 0.6. |

The scenarios ran side by side on four cores each of a 32-core machine, in turn with `9000d3d1`, by [`floods.sh`](../experiments/overload/floods.sh). The scripts have no seeds, and ran on four cores of a busy machine.
`database.py` ran three times, as a copy that splits its first phase at 10 s. The stall held every sync of three CometBFT ledgers and their gateways, under 720 calls a second.

The slowest calls of `surge` wait at the hub for their votes, up to 7 s where 99% wait 5 s at most. That tail was not traced.

In `surge.py` a quiet call has a median of 1.4 s during the flood, against 0.3. It crosses the hub's full links several times, [behind whole deliveries](pulling-links.md#what-is-left). Nothing was tried for that.
