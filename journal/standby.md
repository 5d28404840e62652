# When a standby bids for the baton

A change of hands voids the work that the holder has in hand, so it should come only when the holder is gone. But a holder that is busy with a slow call is as silent as
one that is paused, or one that has left a call for a person. Two patches guessed which it was from the offers that had no answer. Each guess was wrong for some worker.

**A standby now waits while votes show that another copy is at work, and on nothing else** (`internal/gateway/standby.go`).

| The vote | What it shows | The standby |
|---|---|---|
| One that decides a call | The holder is alive | waits a few blocks |
| A ballot with no votes, which `Work` sends while its handler is busy | The holder is at work on that pair | is offered only that pair's first call, a few blocks late |
| Its own, which came too late for a call that is still open | The new holder has that work to do | waits as long again as the call has, and a third of the stall limit or 15 s at most |

A call must also have waited a few blocks, unless one has [ended with no vote](bugs/standby-never-takes-over-from-expiring-calls.md) since the holder was last heard.

The race for the call in hand is what tells a slow call from a handler that hangs, so signs need no bound. The last row is for workers that give no signs. A bid that was offered before
the gateway knew better is held back there, and is void if the holder goes on.

Under rules 4 blocks show the holder's signs to every gateway. Under older rules only the gateway that took them knows, and copies at different gateways have the last row alone.

| Tried on paper | Why not |
|---|---|
| An open stream means a live copy | A paused copy's stream is open too, and a standby must take over from it. |
| A sign raises the baton's version, which bars all others | It needs a bound for a handler that hangs. Calls that are slower than the bound stall, and a hang lasts as long. |
| Drop an untimely bid, and begin a new shift | The ledger still admits the old one, whose votes may arrive through another gateway after their reservations were released. |
| Make every new stream wait | Each restart of a lone worker would, and so would a script that opens a stream for each vote. |

A takeover now waits half a second more, rounded up to blocks. A busy `Work` sends four small requests a second, and each is an operation in a block. A standby's handler
may run in vain on each slow call.

A copy that starts before the first sign of a slow call is final may still take over. That wastes no more of the call than those few blocks.
