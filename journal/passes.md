# A worker's backlog

At `31ec329`, `worker-backlog.toml` left over 270,000 calls open 210 s after its cut had healed. Each expiry voided its pair's later votes, fresh votes queued 6 s behind those, and by then another call had expired.

A block has 20,000 steps, and a contract's call takes one. A vote took one more, so no worker could get within twice a contract's time. With 16 votes in a step the bound is 1.06.

| Change | What it does |
|---|---|
| Fewer votes ahead | A stream has about two blocks of undecided offers, and its gateway drops the ballots that it knows are void. |
| Ballots | Sixteen votes take one step. |
| Passes | A call that no vote could reach is not offered, so its expiry ends no round. |

These are single runs on a very busy machine. The dense case has timeouts of 30 to 70 s in place of 30 to 540.

| Seconds to catch up, and calls executed | `worker-backlog` | dense | `worker-partition` |
|---|---|---|---|
| A contract | 17.4, 369,438 | 17.7, 362,645 | 32.6, 612,675 |
| All three changes | 18.6, 368,987 | 19.2, 355,220 | 34.8, 609,246 |
| The same, last build | 18.9, 368,994 | | 34.8, 609,240 |
| Without ballots | 38.9, 366,274 | | |
| Without passes | 21.8, 368,786 | 22.3, 354,724 | 42.1, 607,884 |

The guess was that passes would matter most. On `worker-backlog` the first change ends the collapse, ballots halve the time, and passes gain a seventh.

| On paper | Why not |
|---|---|
| Each ballot names the calls that it counts on | Today's workers send none, so a pair would need two kinds of round. |
| A passed call waits for its deadline, and so is truly expired | It holds its pair until the next is late too. |
| A fixed margin | Too short where services share a block, or too long for short timeouts. |

## What went wrong

- A pass raised the baton's version. A silent holder's gateway went on passing, and no standby could take over.
  The first cure was wrong: it let a pass leave the version alone. Spin then found a standby that had accepted calls 0 and 1, took the baton after call 0 was passed, and executed call 1 without it.
  A pass raises the version again. A guard that stopped passes for a silent worker was built and dropped:
  with calls expiring on 16 pairs, the standby took over as quickly without it (4.9 to 5.2 s for the whole test, against 4.9 to 5.4).
- One vote of 25 s set a margin of 26 s, and 564 healthy calls were given up after the worker had recovered. The margin now doubles at most, and falls at once.
- The checker reported three stalls with no grounds on a starved machine, which did not recur. Reading found two ways to that: an offer that was given back could be passed for an expiry behind it,
  and calls were given up on pairs whose runs had never reached the handler. Both were changed in the gateway and the client, and not in the checker.

## A margin that never learnt

The gateway learnt how long votes take only from one that was in time. A round's first vote is the slowest, since it waits for `Commit`. So once a call had expired, a slow worker's rounds could fail one after another.
`experiments/gateways/late-votes.toml` pauses such a worker for 10 s. These are single runs, of 12,235 calls.

| Calls executed, and their share 18 to 34 s after the pause | Trips of 1 s, timeouts of 10 | 1.5 and 8 | 3 and 12 |
|---|---|---|---|
| As it was | 10,849, 100% | 6,602, 95% | 3,102, 33% |
| An expired offer raises the lag | 10,753, 100% | 9,663, 100% | 8,117, 100% |
| The first vote after expiries may raise the lag further | 10,253, 100% | 6,749, 100% | 2,261, 4% |
| **The margin doubles with each block of expiries, as the ledger's does** | 10,276, 100% | 10,157, 100% | 7,535, 100% |
| The last two together | 10,809, 100% | 10,181, 100% | 7,404, 100% |

The second row gave up calls sooner than W4 allows, and the checker reported 63 to 1,264 violations. The other rows had none. The chosen one may cost the quickest worker a few percent, which single runs cannot tell.
With it, `worker-backlog` caught up in 18.7 s and executed 369,094 calls.
