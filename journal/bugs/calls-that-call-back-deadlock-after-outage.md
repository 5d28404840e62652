# Two services that call each other back deadlocked after an outage

An independent tester, a model, let apps on two ledgers fill their windows to each other while the relay was down. Each `Execute` sends its caller one call. Each first call then waited for a place
that only the other could free, until the stall limit rolled it back.

Apps could fill a window to the same limit as handlers. Under rules 4 an app's call needs a sixteenth of the window free. Each execution then takes one place and frees one, so that room circulates.

That was not enough for eight lanes. Their handlers all sent on lane 0, and filled it before its own calls had run. So a pair's last sixteenth is for the handlers of pairs that are nearly full themselves.

Adding the sixteenth to the call's size was tried first. With few large calls to a window, it kept out one more than it had to.

Apps lose that sixteenth. `TestR8HandlersThatCallBackDoNotDeadlock` fails without the fix.

## Several calls back, or a larger one

An `Execute` that makes two calls back takes more places than it frees, so any room runs out. So does one whose single call is larger than the one it got.
With both windows full of such calls, one of them must send before any can be answered. So either a call is saved beyond the window, or one is rolled back.

Under rules 4 it is saved, on the route's waitlist (`broker/waitlist.go`). It has its index, but holds no place and is not sealed until it fits. So the peer sees nothing
new, and may run any release. Apps' calls still get an index only with a place.

| Tried on paper | Why not |
|---|---|
| Keep more room for handlers | It would have to be 64 parts in 65. |
| Hold the receipt back until its call's children have places | That is the same wait again. |
| Waitlist only the second and later calls of a run | The first finds the window full. |
| Waitlist one inbox's worth, and then wait until that is placed | A second generation blocks, even with one call each. |
| A fixed bound of 64 windows | A stuck callee looks the same from here, and would always cost that much before its caller's app felt backpressure. |

So the bound is the route's window times the greatest gain that a run has shown on it, and routes whose handlers send no more than they get have no list.

**Cost:** behind a stuck callee such a handler saves that many more calls before it waits, and the ledger makes blocks for as long as they are listed.

**What no rule can give:** calls that multiply for generations outgrow any bound, as pairs are first in, first out. Past the list's bound they wait and stall as before.
`TestR8CallsThatMultiplyForGenerationsAllSettle` shows that, with three generations of four.

`TestR8HandlersThatSendMoreThanTheyGetDoNotDeadlock` fails without the change.
