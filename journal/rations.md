# A worker that is behind

## The problem

On a starved machine `back-office.toml` executed almost nothing. There were two suspects: that one gateway offers on one thread, and that calls are offered oldest first.

A profile cleared the first in part. At 9,200 calls a second the hub's gateway took 0.44 of a core, as each of its nodes did, and offering was 7% of that. But gateways that share a machine were held to
one thread, and under a load average of 500 this one fell behind. They may now take four, and still keep to one until they need more. That was not measured alone.

The second needs no starved machine. `experiments/gateways/behind.toml` sends 1,500 calls a second, with timeouts of 10 s, to a worker that can serve 1,000 and takes runs of up to 4,096.
On 8 pairs it executed 150 a second, and was still giving up calls 20 s after the surge. Each run had its pair's whole backlog, so it took 4 to 8 s, and its first call expired meanwhile. That voided the rest, and doubled the ledger's margin.
Nothing was refused either, since runs that are shorter than the worker allows did not count as a sign of overload.

The order was therefore not the fault. Calls of one pair have no other. The fault was that nothing bounded the work in hand by time.

## Options

A *ration* bounds the unanswered offers to what the worker answers in a second. These are the calls executed in single runs of 65 s, on a machine with a load average of 80 to 600. The worker could do about 53,000 if the surplus is refused.
`late-votes.toml` has a worker that needs 3 s for a run of any length, and about 12,200 calls.

| | 8 pairs | 500 pairs | 500 pairs, at 4,000 a second | `late-votes` |
|---|---|---|---|---|
| No ration | 28,064 and 35,393 | 44,682 and 48,038 | 54,067 and 41,459 | 7,382 |
| From the first expiry, with pairs taking turns | 44,473 | 50,834 | 46,908 | 1,277 |
| From the first expiry, with short runs for all pairs | 41,011 | 48,623 | | 1,558 |
| From half of the calls' time, with short runs for all, and a trial | 46,244 and 44,670 | 45,499 and 41,918 | 50,027 | 7,336 |
| **The same, with pairs taking turns** | 46,076 | 46,846 | 44,541 | 7,203 |

The totals hide the difference on 500 pairs. With no ration, calls expire for as long as the surge lasts, and 13 to 18% of the offers that the worker sees are in vain. With the chosen one, the gateway reports the worker as swamped,
callers are refused, and 15 s after the first expiry it executes 900 to 1,000 calls a second and loses almost none. It executes fewer after the surge, since no backlog is left.

## Wrong guesses

- **That a slow worker would soon win its ration back.** It would double with each trip. But a short run has only the calls that are nearest to their deadlines, so most were void, and `late-votes` never recovered.
  The least ration is now a trial. If even that takes over 0.75 s, the worker is waiting and not computing, and it gets no ration until it has been quick again.
- **That every pair should keep a share.** On 500 pairs each then got two calls at the edge of expiry. A run that clears its pair meets that edge once.
- **That only runs which are out should count.** One that hangs would use up the ration. So a run stops counting when a much later one is answered.

## What is left

The ration begins when runs have used half of their time, and by then the backlog is deep. The first expiries still cost about 5 s with few calls executed.

Rations do not help when the ledgers themselves are starved. With `back-office.toml` held to about 2.3 cores, 34,000 calls were executed without them and 62,000 with them, of 634,000, and none for a minute in either run.
In the second, 87% of the calls that expired had done so on their route, before any worker could see them. Only [admission](stated-backlogs.md) can prevent that.
It hears of a worker's queue only while the desk is busy, so it is also blind when the gateway's own reads are what is slow.

A worker that needs over 0.75 s for 64 calls, and is short of CPU too, gets no ration. It should set no `MaxRun`.
