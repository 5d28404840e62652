# A clock that was put back had a call offered after a later one

The model that mended [the lost pass](../webhook-order.md#the-second-way-under-rules-8) raised this, and another showed it in the broker's fixture. A ledger's clock was eight hours ahead, so it hid a call with a short timeout and offered the next. Once the clock was right, it showed the hidden call again. A copy that had taken the pair over knew nothing of the later reservation.

**Cause.** A fall of the clock began a new round with no cutoff, which voids votes but not reservations.

**Fix.** Under rules 8 that happens only at a call which nothing can have overtaken: no later one has been in the inbox between two blocks. Any other hidden call is rolled back as stalled.

| Option | Why not |
|---|---|
| Show no call behind a hidden one | After an outage each gap would cost a block, which was measured to feed a backlog. |
| Note how many calls had arrived at each cutoff | It would spare the few that come after the fall, and takes a new field in each pair's record. |

**Cost.** After such a fall, a pair with a backlog loses the calls that the wrong clock had hidden, and those that came since and waited behind them. They can be sent again.

**Test.** `TestR24ACallThatAWrongClockHidIsNotOfferedAfterALaterOne`.
