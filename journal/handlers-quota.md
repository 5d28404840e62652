# A quota for handlers' calls

Under rules 4 a handler whose call did not fit had to wait. Two ledgers' handlers could then each wait for a window that only the other could empty. [Five fixes](bugs/calls-that-call-back-deadlock-after-outage.md)
added a waitlist, for use only while the handler's own caller might be short of room. That needed a guess at the peer's windows, and a bound that followed how much handlers had sent, up to 134 million calls.
Two known issues were left: six stuck callees used up the list, and calls that multiplied stalled one at a time, 30 s apart.

The cause is the wait itself, so three designs were run on the same traffic. [The experiment](../experiments/handlers/README.md) has the test and the loser.

| Design | A call that does not fit | Past the bound |
|---|---|---|
| Waiting | waits, or is listed if its caller may be short of room | waits |
| Plain quota | is listed | is rolled back as `busy` |
| Quota, but for silence | is listed | is rolled back, unless the peer has been silent for 30 s |

The traffic is 830 calls a second on 16 uneven lanes, with the default windows and blocks, all divided by 256. The brokers are real and the run is deterministic, so there is one of each.
Each cell has the calls refused before saving, those rolled back, and the p99 of apps' calls.

| Case | Waiting | Plain quota | Quota, but for silence |
|---|---|---|---|
| A handler forwards to a ledger that is cut off for 10 min | 0, 0, 1 s | the same | the same |
| For 90 min | 11,066, 1,687, 4,625 s | 0, 6,219, 1 s | 3,644, 986, 1,943 s |
| To a callee that is stuck for 90 min | 5,875, 2,782, 2,976 s | 0, 6,219, 1 s | 0, 6,219, 1 s |
| To one at a third of the pace for 90 min | 3,257, 0, 2,149 s | 0, 819, 1 s | 0, 819, 1 s |
| Each call makes 1, 3 or 16 back, after a cut of 10 min | none rolled back | the same | the same |
| Three generations of four | 106 stalled | none | none |

A silent peer cannot be waiting for this ledger, so waiting for it is safe, and in an outage that rolls back a sixth as many calls as the plain quota. Most calls end well under the third design in every
case. It loses in one respect: behind a slow or stuck callee, some calls are now rolled back after saving, where more were refused before it. And 64 calls back for each call of a full pair
make 15 route windows, which the old bound grew to hold and the quota does not.

## The fourth design, which stands

The third landed, and a review refused both of those losses, since rules 4 had executed such loads whole. Now an `Execute` past the quota waits while its callee's list moves, and is told `busy` only
once that has stood still for three round trips. That alone does not save the case of 64 calls. There both lists do stand still, since each ledger's calls back are behind its own waiting calls. So the quota
follows the route's gain again, and is never under two windows. The bound of 134 million calls is back with it, for a route whose handlers send 64.

| Case | Refused, rolled back, p99 |
|---|---|
| Cut off for 90 min | 3,644, 917, 1,947 s |
| Stuck for 90 min | 1,700, 2,861, 1,239 s |
| At a third of the pace for 90 min | 0, 0, 290 s |
| Calls back, and three generations of four | none rolled back |

None of these was told `busy`. With 16 calls back, apps were refused 3,693 calls against 2,014, since a pair takes none while it has a list.

## Whose quota

The quota is the calling service's, since a ledger has few services, and a peer can make a handler name any number of callees. A callee may hold no more of it than is free, as before.

## What else changed

- A list is tried only in a block that brings a receipt or new terms. It used to keep its ledger making blocks, which would now have happened in every outage.
- Apps still leave a sixteenth of each window. Safety no longer needs that, but it costs one line and keeps handlers' calls off the list.
- `busy` is an error that the contract returns, and not a reason of its own. A new reason would need a feature, and a fallback for older peers.
- The harness's app waits when it is told `busy`. The simulation's seed 3230, with small thresholds, showed that the checker would otherwise have to allow refusals that nobody asked for.

`window.go`, `waitlist.go` and `raised.go` had 384 lines. With `gain.go`, about as many serve rules 5, and `old_waitlist.go` can go with rules 4. So the code is no smaller, but it has no guess at a peer's windows.
