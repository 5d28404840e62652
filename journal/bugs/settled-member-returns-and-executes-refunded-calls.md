# A ledger that had been settled with ran again

An independent tester, a model, found it. Two of four machines were dark when its admin signed. They came back, and it executed three calls that the survivor had refunded.

`settlement sign` refused only if a quorum answered, and the survivor cleared the gone ledger's start as it did any other.

The command now refuses while any node answers, and the survivor's nodes never end that ledger's wait. They cannot stop it for good, or any peer could. So nodes that were only cut off, or that start remembered beside another member, can still run a call that a relay has held on to.

`TestAMemberThatIsGoneIsSettledWith` shows both.

A remembered start beside another member still went on. The survivor now shows the signed settlement, which [holds up any start](../dismissals.md). `TestALedgerThatWasSettledWithDoesNotRunAgain` shows that.

A remembered start after five minutes' break now waits for the survivor too, and a node that never stopped [asks as it works](../dismissals.md#nodes-that-make-no-start). To name the survivor as absent also made a node deaf to its settlement, as did a fresh start to be rid of a handler.
Only a name that is given after the dismissal was shown does so now. `TestALedgerThatWasSettledWithAWhileAgoWaitsForTheSurvivor`, `TestASurvivorThatWasNamedAsAbsentStillEndsTheLedger` and `TestALedgerThatNeverStoppedEndsOnceItReachesTheSurvivor` show these.
The last also shows what [has no fix](../dismissals.md#what-has-no-fix).
