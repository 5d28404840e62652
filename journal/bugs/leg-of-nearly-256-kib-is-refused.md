# A leg of nearly 256 KiB was refused

Two independent testers, both models, made a deal of 262,050 bytes beside none, and it was `INVALID`. Both ends held the leg's manifest against `payload_bytes`. Leaving it out at the source alone had been tried, and the peer froze that source.

Under rules 6 a ledger counts only the payload, and says so with a new feature. One function counts for both ends, from the features of the destination. A peer that has named none yet gives backpressure. The whole leg must still
fit a segment and the pair's window, as it does under all default terms.

An upgrade now sends one segment on each route that has been used, even if the ledger had only greeted there. A closed route waits until it is open again or has a message, since a member that has left would never take it.

`TestD1OneLegMayHaveAllOfADealsPayload` shows it, and `TestR26AFullLegWaitsUntilBothEndsHaveUpgraded` has the orders of an upgrade.
