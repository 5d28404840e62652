# Spans that destroy go by lived time

**Problem.** A clock that was a year ahead for 45 s [erased every kept document](bugs/wrong-clock-erases-kept-documents.md), forgot keys and fired timers. [Two times](two-times.md) lets calls work again
after such a jump, but block time has followed it by then, and so has every span.

| Option | Fails when |
|---|---|
| Doubt a jump for longer, in proportion to its size | The jump is true. A machine that boots with yesterday's time would have its calls expire for 24 minutes, at one part in 60. A wrong clock that lasts still destroys. |
| Doubt it for as long as the old setting had lasted | The node is young. The scripts' nodes had run for 30 s before a jump of 45. |
| Keep block time from following, and let only deadlines do so | Gateways, light clients and the check for old data all take a block time behind the clock for a ledger that has stopped. |
| Have the gateway ask for erasures by its own stopwatch | It restarts. It keeps nothing, and keys and timers never pass through it. |
| Ask the peers | A ledger has none that is up, or its one peer is wrong. |
| **Let block time follow, and record what was not measured** | Chosen. |

None of the losers was built. They fell to these cases on paper.

Each node already compares its ledger's clock with the hardware's, to see steps. So a proposer can say of each block how much of its time *leapt*, and how much is *unseen* because it lies before the node's start.
The state adds both up. An ordinary block says nothing and writes nothing.

**Two sums, since lateness costs differently.** A late erasure or a key that is remembered too long harms little, so those leave out both. A timer that fell due in an outage must fire after it, so timers leave out only leaps.
A start with a clock that is ahead looks exactly like an outage to a lone machine. So it still fires timers, and no rule that has only that machine's word can tell the two apart.

**A liar.** Voters could refuse a doubt that they had not seen themselves. But a block's validity would then rest on each node's memory, and a locked block could become unacceptable. So the word is unchecked, cut down to the
block's own span, and where a validator may lie it puts off no timer. A liar among four can lengthen periods and key windows by up to a third, and can shorten none.

**An idle ledger** has no block to say that it was running, so a restart would lose all the time since its last one. A service with a period therefore has its gateway ask for a look each hour.
A ledger that is ahead advances only with its blocks, so it keeps making them while it has a period, as it does for a timer.

**A trap.** Rules 7 date rests by the clock, so a ledger that was a year ahead would have found them all a year old at its upgrade. The first draft did that. The upgrade now records the lead, and adds it to those dates.

**What it leaves.** A rest that rules 7 dated by a wrong clock keeps that date. A clock that gains under a second in each block is believed. A Cosmos chain's time is its validators' median, and is believed too.
