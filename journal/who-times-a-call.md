# Who times a call

## The problem

Under rules 7 a gateway said that a call was in hand, and the ledger kept the time. So the ledger had to learn of everything that should stop that clock, and eight functions guessed it: a copy that left, one that went unheard, a
change of holder, a wait for an ack. Testers still found both kinds of mistake. With blocks of 24 steps, calls that were answered in 20 ms stalled while their votes waited for room. A hung call whose stream was cut every 4 s never stalled,
and nor did a call that no worker was offered.

## The rule

**A call stalls only if its service has held it up for a whole limit.** The gateway that made the offer times the copy, and speaks only when the limit is over. Its word is fenced by the round, as a vote is.
The ledger keeps what no one gateway can see: that no copy is at work, and that four tries have had no answer.

| Option | Why not |
|---|---|
| Stall by a `Passes` vote, as the design review proposed | A vote takes the fencing token, and a pass ends no round. A sign that names the call does neither, and gateways of 0.7.0 already send it. |
| Stall at the third crash, with no timer | The calls that were in hand beside the one that crashes would go with it. The last try has a limit instead. |
| Add up all tries against one limit | A call of 20 s would stall if its gateway restarted after 15. |
| Forgive every try that a worker outlives | That is the hung call that never stalls. Only a call that is under one limit old is forgiven. |
| Drop the rule for an absent worker | The manual promises it. |
| Stop the clock for an absent worker in crowded blocks | A ledger that is always full would have no limit. They count for an eighth. |

No operation is new. A gateway of 0.7.0 sends its sign after half the limit, and the ledger times the rest, for as long as that round could vote.
Two things are worse at such a gateway under rules 8. A call that a worker leaves out of a ballot waits until that worker is idle. And a call that a crew's last copy had when it died stalls, though another copy is at work outside the crew.

## What it costs

A hung call frees its pair one block later than before, since the word must land. With streams that are cut every few seconds it takes two to three limits, and with cuts at the worst moments up to six.
A sound call that is slow, and has four tries cut short, now stalls too: that seems to be why one of 6,095 did in a storm with logins of 5 s at most, and a call of 4.1 s under a limit of 5.
On a ledger whose blocks are all full, a dead worker's calls stall after eight limits.

In a flood that filled every block, with a limit of 10 s, the slowest call took 16.1 s both before and after. That run had one hung call.

At 4,000 calls a second through workers, a call took 1.4% more CPU, which is from 0.9% less to 2.8% more in six runs side by side. The guess was the lock that each ballot took to hold its pair's clock. Without it, four more runs
differed by under 0.6%. The rest was not traced. A held pair's record is about five bytes longer.

## The model

`TestACallStallsOnlyIfItsServiceHoldsItForAWholeLimitW6` runs real streams against a real broker in simulated time. Its first 240 runs found four faults:

- After two limits the desk forgot a run whose verdict had not come. If the stall was waiting for room, the next run was then timed while the worker was still at the hung one.
- A run that hung in a round that was over kept the pair's earlier call from being offered again, and that call stalled. The run is now recalled.
- If a worker dropped a stalled run before its gateway had seen the verdict, the gateway gave no more signs, and every waiting call stalled. A worker that is heard now counts as at work, which replaced three tests.
- A call that is in no run outlasted streams that were cut often. A stream's end now counts as a try of it.
