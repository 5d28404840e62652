# A webhook's offers came out of order when its pair changed copies

A developer, a model, found it by reading. A gateway passed over call 1 and offered call 2, and failed before the pass counted. Another copy was then offered call 1, and
could not know that the service had reserved for call 2.

An offer now names the last call that was passed before its deadline, and the connector waits for that verdict. So the service sees a call only when each earlier one has been offered, has ended or has expired.
Waiting at every gap in the indexes would need no new field. But a backlog in which every other call has expired would then move by one call for each verdict's round trip.
The cost is one such round trip after each early pass. A gateway of the fifth release names none, so the fault stays until the gateways are upgraded.

`TestAnOfferNamesTheLastPassThatCouldStillBeOfferedW4` and `TestACallThatWasPassedOverIsNotOfferedLateByAnotherCopy` show it.
