# An offer's trouble outlasted its call

An independent tester, a model, failed an offer until it expired. `doctor` went on naming it, since only a success cleared it.

It now ends with its run. In PostgreSQL the call's verdict ends it.
`TestAnOffersTroubleEndsWithItsCall` shows it.
