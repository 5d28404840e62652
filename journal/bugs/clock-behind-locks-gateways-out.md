# A gateway whose clock was a year behind keeps its machine's gateways from starting

A storm of documents, written by a model, showed it once, on a CometBFT ledger. Once the clock was right, every gateway of that machine said that its trust in the validators had expired, until `ferry trust`.

**Cause.** The stored date of that trust follows the clock back, so that a clock which was ahead does not lengthen it.

**Not fixed,** and only `documents/storm-of-stores --seed 1 --years` shows it. That storm's default was cut to two days after this run, so it does not cover a year.
