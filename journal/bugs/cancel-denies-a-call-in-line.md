# A cancel denied a call that its gateway held

An independent tester, a model, found that 8 to 14 of 40 cancels got `NOT_FOUND`, never to be retried, as an outage ended, and their calls ran. The call left its line just behind the cancel, so the gateway no longer held it when it looked, after the block.

It now looks before the cancel too, and knows calls with `after`, which it did not. `TestACancelThatPassesItsCallInLineMayBeSentAgain` shows the second, and only the tester's script the race. A call in line at another gateway is still `NOT_FOUND`, as is any call that has yet to reach its ledger; `Withdraw` is for those.
