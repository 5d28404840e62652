# Hung copies

## The problem

A shared copy that hung kept its pairs for 0.8 s: three heartbeats of 250 ms, and a little. One block then moves the pairs, and another has the heir's votes. With blocks of 250 ms that is well over a second.

## What was chosen

The copy says how often it will be heard, since a gateway cannot tell a worker of the last release from a silent one any sooner. Go's says 50 ms, and its gateway keeps those heartbeats from the ledger. They are sent only while a run has waited for 50 ms.

A fixed 0.2 s would take out every copy behind a slow link or on a busy machine. So the gateway allows twice the longest gap of the last 10 to 20 s, and never more than the old 0.8 s. It counts its own late looks as gaps. A stream that
has not been heard yet gets 0.8 s, and so for a while does one that replaces another, so that a copy cannot be taken out again and again.

The old path also summons every other copy, which must have answered by then. After 0.2 s an idle one has not, and would be taken out in the place of the hung one. So the quick path summons nobody, and waits until another copy is known to live.
Early offers had the same fault on slow blocks, since the silence can begin before any block shows the call. It was found by reading.

A copy whose database hangs still sends heartbeats, and keeps its pairs for a second. Nothing tells that from a slow call.

## What it gains alone

These are p99.9 in ms, in the trials of [early offers](early-offers.md#what-it-gains-alone). A copy is paused for 2 s, six times in the window `hung`.

| Build | Calm | Hung |
|---|---|---|
| Early offers, 3033e65a | 777, 1,040, 773 | 1,640, 1,659, 1,718 |
| And quick heartbeats, c0a78436 | 784, 1,031, 772 | 980, 1,013, 1,032 |

The slowest call of that window was 288, 520 and **1,014** ms over its floor, where it had been 1,023 to 1,267. A calm call is about 235 ms under that floor, so a hang usually adds two or three blocks to its slowest call.
The worst run was not traced. A copy that is paused again soon after it has rejoined is allowed 0.8 s, which would explain it.

## Two stalls that are ended

Both came of the ledger guessing why a call had changed hands, and both are mended under rules 7.

- Three renewals let a call stall that crashes each copy, and broken connections used them up. Only the worker knows that it did not crash. It now lists the runs that it has outlived, and their count begins again.
  The other way was to stop the clock while a call is in no hand. A call that crashes its worker at once would then never stall.
- A dead copy that was the last of its crew kept its call in hand. It now gives it back once it has been unheard for half the limit while another copy is at work.

## What was not done: one mode, with credits

The aim was to replace the window, the desk and the crew by credits, and by heartbeats that list the calls in hand, and to delete the rest. It was read through and not built, because little could be deleted yet.

| Part | Why it must stay for now |
|---|---|
| Bidding and standbys | A lone worker could be a crew of one only by a change of the rules, and a gateway must serve rules 6. |
| The window | A worker that states no `concurrency` was promised every waiting pair's calls, and would hang on fixed credits if it answers them out of order. |
| The desk's order | Workers of the last release list nothing. Their `concurrency` as fixed credits would take away the runs that are sent ahead, and leave Go's default at one run for each round trip. |
| The same, for a worker that lists | A call that crashes its worker at once is in no heartbeat, so only the order says what to blame. |

Credits would so have been a fourth mode. They are worth building when rules 6 and those workers go.

A slow call that took all of its heir's hands still held up that copy's other pairs, until copies [kept pairs](kept-pairs.md).
