# A gateway refused calls after a moment's trouble

`TestLiarsCauseNoWrongAnswerAndNoRefusal` twice had calls refused on a crowded machine: 38, and 70 of 4,782. It had not kept the reason, and **that failure was never repeated**, so these causes are the likeliest and are not proved.

I ran its scenario over 60 times, at a load of 60 and with processes paused at random for up to 5 s. No call was refused. A build that logged near misses showed which rule came closest:

| Rule that refuses calls | Nearest miss |
|---|---|
| A gateway that is in doubt must catch up within 3 s | Over 2.5 s, and over half a second 21 times |
| A `Send` handler proves slow in eight runs | Two runs |
| Two failed probes are an outage | No probe failed |
| A flow is overloaded | No queue reached half the length |

The first refused the calls on an open stream after a single failure, even if the gateway itself had only been paused. One or two of the load's messages hold about as many calls as were refused.
Such calls now get a second wait, which ends early if the gateway loses its ledger.

By reading, the third was wrong too. Probes fail at once while one node starts beside another that lies, so a quarter of a second made an outage. Failures must now last for 2 s, as silence must.
A gateway whose nodes are all dead therefore says so 2 s later.

`TestAPauseOfTheGatewayRefusesNoCallOnAnOpenStream` and `TestProbesThatFailAtOnceStartNoOutageSoonerThanSilence` show them.
