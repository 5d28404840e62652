# Steady cancels stopped a pair

An independent tester, a model, found it in [the fix for cancels during an outage](rows-cancelled-in-an-outage-are-executed.md). With ten cancels a second a pair fell from 100 calls a second to 15.
An app that cancelled every row which was unsaved after 5 s never had another sent, once there had been an outage of 8 s.

Each cancel of a row in flight made the pair begin again with one row, and the next came before it had got further.

A pair now begins again only if the cancelled row is stuck: it has waited 2 s while the ledger is out of reach, or 15 s in any case. So while the ledger answers, a pair has 15 s between restarts however many cancels come.
A row that was read in the last 2 s of an outage, or that waits under 15 s for room at its peer, counts as having left, and its cancel follows it. Each copy asks the gateway for its height four times a second.

`TestCancelsOfRowsInFlightDoNotHoldUpTheirPair` shows it.
