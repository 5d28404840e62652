# A restored HTTP service got new offers during its replay

A developer, a model, found it while fixing [the opposite fault](webhook-replay-rolls-back-new-calls.md). After `--from-block`, a new call was offered on one pair while another pair's lost verdict still waited, so stock could be promised twice.

The file now keeps the ledger's height at such a start. No offer is made until every verdict and outcome up to it is delivered, also after a restart without the flag.
Nothing that a service answers says whether it has lost data, so the hold also applies when only the connector's file was lost. New calls then stall if the replay outlasts the stall limit and no other copy runs.
A call that is rolled back can be made again, and one that is promised twice cannot be undone.

`TestARestoredServiceGetsNoOfferBeforeAllThatItHasLost` shows it.
