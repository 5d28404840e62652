# Scouts

## The problem

[Room](waiting-unsaved.md) compares all the open calls of a flow with its pace, as if they were one queue. An independent tester, a model, showed three cases of plain use where they are not. 0.7.0 had none of them.

| Open at the peer | What other pairs got |
|---|---|
| 1,200 calls on one pair, to a webhook with spare connections | `BACKPRESSURE` for two minutes, for calls that would take 0.4 s |
| One hung call with ten behind it, on a quiet route | The same for every service of that peer, until the stall |
| Two hung pairs of one worker | The same for that worker |

The peer's statements were meant to set such calls aside. But a held pair cuts no segment to state anything in, hung pairs are judged only against each other, and a serial pair that moves is not held at all.

## Options

| Option | Why not |
|---|---|
| Mend each statement | Three changes of the rules, none for a peer on 0.7.0, and still nothing for the first case. |
| Always let an idle pair's call go | Among a million pairs nearly every call is on an idle pair, so no flood would be held. |
| A window for each pair | Pairs that call once a minute would never earn one. |
| **Passes for each flow, earned by calls that meet no queue** | Chosen. It measures what the rule had guessed. |

Only the last was built. A flow gets a pass a second, and two for each scout that ends promptly. A pair with a late scout gets none, so a hung pair costs one call a minute.

## What it gains and costs

In the tester's three scripts every quiet call is now executed, in 0.2 to 0.6 s. In the model of `network_test.go`, over three seeds, no trouble without refusals has any now.

| | Refused, before and after | Expired, before and after |
|---|---|---|
| 2.5 times what the worker carries | 99,047, 99,061 | 2, 2 |
| Ten times | 249,719, 249,800 | 14, 15 |
| A slow link, one seed | 31,020, 31,020 | 1,170, 1,181 |

In an outage one more call a second is saved for each flow, while it has pairs with no scout out, and may expire. While any scout is out, a gateway reads each block's outcomes.

A new pair beside a full flow starts at one call a trip, and doubles. A deal is never a scout, since each of its legs would need a pass.
