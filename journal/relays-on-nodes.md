# Relays on replicated ledgers: no polling, and patience that follows the machines

## The problem

On `consortium.toml` relays cost 110 to 125 µs a call, and 4 to 5% of deliveries were duplicates. The same network on
simulated ledgers with no finality delay cost them 12 µs and made 0.05%. The carrying was the same in both, so the
difference had to come from there being several nodes.

Every figure here is from one run of 34 to 45 s, on a 32-core EPYC whose other users kept 4 to 20 cores busy.

## The roofline

The 60 ledgers make 45 blocks a second with a segment for each of 59 peers: about 2,700 segments, or one for 19 calls.
Each is then checked by four validators.

| For each segment | Count | Why no fewer |
|---|---|---|
| Messages to or from a relay | 2.3 | The delivery, its answer, and a share of the block's 12 pushes and 8 notices. |
| Messages between validators | 3 | Any of them may propose next. |
| System calls | about 4 for each message | A write, a wait, a read, and the read that finds nothing. |
| Header checks | 4.07 | One on each validator, and one by each of the block's four owners. At 65 µs that is 14 µs a call. |

That is 6,200 relay messages a second. Polling added 72,000 requests: each of 18,000 links asked four nodes for their
heights in every quiet second.

## Finding a bad node

| Option | Verdict |
|---|---|
| Poll, but only at a relay's own sweep | Not built. It either keeps 72,000 connections or makes 720 handshakes a second. |
| Rank relays so that a unit's three use different nodes | Not built. They share one in 16 units, and the sweep finds those. |
| Connect only to the ledgers that a relay serves | Not built. That is half of them, and each sweep would have to dial the rest. |
| **Compare nodes only for a reason: silence, a cursor ahead of the head, or a height that stands still** | Chosen. |

The reasons may be slow, because a standby on another node has usually taken the route long before.

## Waiting on busy machines

A quarter of the network ran on four cores, and was offered 61,000 calls/s where it can settle about 21,000.

| The standby's wait has | Duplicates | Takeovers by standbys | Outcomes/s |
|---|---|---|---|
| 40 ms for each replicated end, and three times the lateness seen in other carriers | 11.5%; 6.8% | not counted; 183 | 19,600; 20,200 |
| and twice the time that the source took over the block | 1.0% | 49 | 24,300 |
| and slow reads are not sent to a second node | 0.7% | 35 | 24,100 |
| and a busy node is not taken for a distant one | 0.4% | 33 | 21,300 |

Outcomes follow the machine's other load more than the rows. Relays cost 6 to 10 µs a call in all of them.

## Result

`consortium.toml`, cut to 40 s, with 30 relays killed and then three validators killed and three paused. Two runs:

| Window | Relays' CPU, µs a call | Duplicates | Mean excess, ms |
|---|---|---|---|
| calm | 12.4; 17.4 | 0.00%; 0.05% | 138; 283 |
| relays die | 12.7; 14.3 | 0.01%; 0.24% | 116; 216 |
| validators fail | 12.6; 15.5 | 0.34%; 0.57% | 163; 241 |

In the first run header checks were 9% of a validator's profile. Taking in what relays send was 6%, which includes a
quarter of those checks.

## Wrong guesses

- I expected to need new batching to reach 30 µs. Removing the polling was enough.
- I thought that learning from late carriers would be enough under overload. But when the owner's node is seconds behind,
  the standby always wins, and never sees how late the owner is.
- I thought that a dead owner teaches no patience. But the second standby saw the first one's takeover as a late delivery, and
  in a script its next wait went from 40 to 119 ms. It now learns only from deliveries that come within one wait.
- The first way to find the nearest node took the least of three round trips. On a starved machine that moved 439 of 1,125
  links for nothing. Asking that three round trips agree moved 2.

## Still open

- A relay that wakes from a pause forwards up to two stale pushes on each route before it hears the cursor. That makes
  1.3 to 1.4% duplicates in the `wake` window of `relay-loss.toml`.
- The sweep does not know a delivery's size. Behind a very slow link between validators it may adopt a route that is moving.
