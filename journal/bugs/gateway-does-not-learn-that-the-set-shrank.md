# A gateway does not learn that its ledger has fewer validators

This is mended for a gateway that runs, and open for one that starts. An independent tester, a model, found it with real processes that each had a network file of their own. Seven validators and a spare
rotated to four, the four spares were switched off, and one validator died. The ledger made blocks, and its gateway saved no call.

A reader's [count of witnesses](../verified-reads.md) stops at all but *f* of the validators in its network file. Only the admin's file learns of a rotation, so the gateway wanted
four nodes, and three ran. With the admin's file it works. Removing the spares that are off lowers the count too.

A reader now takes the number from each registry that enough nodes give it, and from each later rotation that it follows. It costs one more decoding of the registry.
I saw `TestARunningReaderLearnsHowManyValidatorsThereAre` fail without that. The tester's script was not run again.

A reader that starts has only its file, and wants [enough for any set up to that size](shrunk-set-leaves-a-spare-uncounted.md) until its first registry. These were weighed:

| Way | Why not |
|---|---|
| Take that first registry from fewer nodes | Two of seven validators and a spare could claim that the set has shrunk. |
| Keep the number on the gateway's disk | A gateway may lose its disk, and one that was down never saw the rotation. |
| Put the number in the member's record | It is the right place, but it changes a signed format that other members' releases read, and `rotate` would have to publish a record. |

`TestAReaderNeedsNoMoreNodesThanAShrunkSetHasAtWork` shows what is left.
