# A restart made a node forget that a peer's clock was ahead

The README admitted it. A peer's clock is a minute ahead, and it seals a call and then settles. A node of the gone ledger starts again, and gets that delivery a minute later. It took the seal for fresh, and so for the peer's word that it had not settled.

**Cause.** The lead that the node had seen was only in its memory.

**Fix.** The book of sightings stores it with the peer's entry. The invariant is that a restart makes no seal look fresher than it did before. The last release passes over the new field.

At first the stored lead never ended, so one wrong clock at either end made all later seals look old. It now ends once new seals have come within 15 s of their dates for a minute. A backlog that comes at once cannot do that.

**Cost.** A restart no longer clears a lead. After a clock is put right, the peer's calls need its nodes' word until that minute is over, as old calls do.

**What is left.** A node cannot tell a prompt seal from one that is as late as its clock is ahead. So it is still misled if it has never seen the lead, or has lost it with its disk or with the book's last second. So it is if every delivery of a whole minute is that late. A word that a relay brings is dated by the peer's nodes in the same way.
Only an answer to the node's own question needs no clock, and [a route must not need that path](../dismissals.md#a-call-waits-for-its-own-source).

**Tests.** `TestASourcesLeadOutlastsRestarts`, `TestALeadEndsForGoodOnceSealsHaveComeOnTimeForAMinute` and `TestABacklogThatIsAsLateAsItsClockIsAheadEndsNoLead`. `TestALateSealIsNoWordOfASourceWhoseLeadWasNeverSeen` shows what is left.
