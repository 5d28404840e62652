# A gateway whose clock was a year behind kept its machine's gateways from starting

A storm of documents, written by a model, showed it once, on a CometBFT ledger. Once the clock was right, every gateway of that machine said that its trust in the validators had expired, until `ferry trust`.

**Cause.** The stored date of that trust follows the clock back, so that a clock which was ahead does not lengthen it.

**Fix.** A machine cannot tell which of its two dates was right, so the anchor keeps the one from which it fell. That counts only once the clock is back there, and is dropped when the new clock has stood for 14 days. A clock that was ahead thus lengthens the trust no more than it would have with no later contact. To date the anchor by the validators' clocks would have needed a new field, which no older node sends.

**Test.** `TestAClockThatWasBehindEndsNoTrust`. The storm `documents/storm-of-stores` had been cut to two days after this run, and has a year again. With every clock fault a year behind, it locked the machine out before the fix, and passed after it.
