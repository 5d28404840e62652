# A short outage had a quiet service refused as overload

An independent tester, a model, saw four quiet calls refused as "the ledger is overloaded" in a storm of faults. Another flooded a ledger with finality of 1.5 s, and killed its node for 5 s.
Up to 34 calls of a service that made ten a second were refused, after they had been admitted. Without the outage none was. Pausing the node or half of a CometBFT ledger did not show it.

An outage lowers an overloaded ledger's limit, until the calls that are signed pass it by themselves. The gateway then refused all that waited to be signed but one call of each service, however quiet.

A service now keeps its waiting calls if they are no more than an equal part of three quarters of the limit, which is the room that admission gives the quiet. The case then refused none.
Counting what each had offered was the first idea, but a burst that came before the ledger was late has not been counted.

**Cost:** up to three quarters of the limit may wait that used to be refused.

`TestAQuietServicesWaitingCallsAreNotShedR8` failed without the fix.
