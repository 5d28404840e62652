# Two services that call each other back deadlocked after an outage

An independent tester, a model, let apps on two ledgers fill their windows to each other while the relay was down. Each `Execute` sends its caller one call. Each first call then waited for a place
that only the other could free, until the stall limit rolled it back.

Apps could fill a window to the same limit as handlers. Under rules 4 an app's call needs a sixteenth of the window free. Each execution then takes one place and frees one, so that room circulates.

That was not enough for eight lanes. Their handlers all sent on lane 0, and filled it before its own calls had run. So a pair's last sixteenth is for the handlers of pairs that are nearly full themselves.

Adding the sixteenth to the call's size was tried first. With few large calls to a window, it kept out one more than it had to.

Apps lose that sixteenth. `TestR8HandlersThatCallBackDoNotDeadlock` fails without the fix.

**Still open:** an `Execute` that makes two calls back takes more places than it frees, so any room runs out. Only calls that are saved beyond the window could prevent that, without bound, and
R8 rules those out. `TestR8HandlersThatCallBackTwiceDoNotDeadlock` shows it.
