# Six leads that might have been losses

Each had been seen once, or only read in the code. A model traced them. Two were losses, and are fixed: [an accepted loss excused a later order](bugs/accepted-loss-excuses-a-later-order.md), and [an order reached too few nodes](bugs/order-reaches-too-few-nodes.md).
For the other four it made the symptom on purpose. No log of the first sightings was kept, so each cause below fits the report, and is not proved to be that run's.

## 631 outcomes against 641 verdicts

Three of four validators had lost their disks, and the ledger was restored. The checker waits until both ends list the same calls, and then lists them once more, the source first.

Its clients had given up on two batches of five, which the gateway still held. Those may be saved after the lists first agree, and the destination then has their verdicts one block before the source has their outcomes.

| Run | Result |
|---|---|
| The tester's script, unchanged but for its report | 15 runs agreed at both ends. One more ended when the script could not read a gateway's error. |
| Two batches sent just after the kill, with the lists read without a pause, on the last release | In one of three logs that could be read they showed 171 and 171, then 171 and 181, and 60 ms later 181 and 181. Another went from 236 to 246. |

That also explains why every confirmed call had its outcome, and why `doctor` found nothing. The fault was the checker's.

## Two reservations out of order, in an upgrade

The PostgreSQL connector was replaced 24 times under overload, with timeouts of 1 to 4 s, and upgraded half way. `reserve` wrote each call to a table, in its own transaction.

| Copies | Reservations | Out of order |
|---|---|---|
| 3cac4e4d, before its upgrade | 746 | 12 |
| 56d5d291, after that upgrade | 797 | 0 |
| 56d5d291, and then this code | 1,287 | 0 |

So it was the older release's copies, which lack [the guard](bugs/later-call-is-reserved-first.md). A change of copies is enough to bring that bug about, with no crash.

A first version counted the lines that `reserve` had logged, and found late calls under the guard too. The table shows none, so those lines will have come from transactions that were undone when their copy stopped.

## Offer 112 after 116, in an upgrade

The same load went to a webhook, whose connector was replaced 12 times in each of three runs. Of 1,223 offers 58 came after a later one, and each time the two were from different copies.
This is [the crossing of offers](bugs/webhook-offers-cross-between-copies.md), which the service [must now refuse](webhook-contract.md#whether-an-offer-is-late).

## The power cut that failed once

`TestPowerCutAtEachStepOfABlock` guards durability, and had been changed on a guess: that it took the late draft of the last saved call for the new call's. Here the switchboard held one such draft back until the call was saved.

| The test | Result |
|---|---|
| As it was, with the late draft | Four of its five steps waited three minutes for a block that had already passed. No power was cut. |
| As it is, with the late draft | 100 of 100 passed. |
| With the power cut at a random moment within 100 ms of the submission | 200 of 200 passed. |

The fifth step cuts the power too early if it is misled. The last row does that on purpose, so the change has hidden no loss there.
