# A later call was reserved before earlier ones

An independent tester, a model, crashed a ledger after its gateway had passed over calls that were about to expire. They were then offered after all,
and refused for want of what a later call had reserved.

Such a call is now refused without asking the app. The later reservation cannot be released instead, since its vote may count. A webhook's copy knows
only of its own offers since it started, so across copies the order of offers [can still break](webhook-offers-cross-between-copies.md).
`TestACallIsNotReservedAfterALaterOneOfItsPair` and `TestACallThatWasPassedOverIsNotOfferedAfterALaterOne` show it.
