# A gateway does not learn that its ledger has fewer validators

This is open. An independent tester, a model, found it with real processes that each had a network file of their own. Seven validators and a spare
rotated to four, the four spares were switched off, and one validator died. The ledger made blocks, and its gateway saved no call.

A reader's [count of witnesses](verified-reads.md) stops at all but *f* of the validators in its network file. Only the admin's file learns of a rotation, so the gateway wanted
four nodes, and three ran. With the admin's file it works. Removing the spares that are off lowers the count too.

No fix was built. These were weighed:

| Way | Why not |
|---|---|
| Read the number from the registry | That read needs the witnesses. Taking it from fewer lets two of seven validators and a spare claim that the set has shrunk. |
| Take it from the attested rotation that the gateway follows | A restart forgets it, and a gateway that was down never sees it. |
| Put the number in the member's record | It is the right place, but it changes a signed format that other members' releases read, and `rotate` would have to publish a record. |

So nothing has changed, at no cost. `TestAReaderNeedsNoMoreNodesThanAShrunkSetHasAtWork` shows the bug.
