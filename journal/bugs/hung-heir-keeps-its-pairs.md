# A copy that hung on an inherited call kept its pairs

A tester, a model, had one call hang whichever of three shared copies got it. Half of the lanes stood still for minutes, and a sound call stalled every 30 s.

The first call of every pair that moved counted as inherited, and such a call excuses its copy. Once the call that hung had stalled, the gateway took the next of those to be in hand.

A call is now inherited only if the ledger says that another copy has had it. And the stalled run [stays in hand](call-stalls-behind-a-void-vote.md), so the heir is taken out. In the tester's case no other call was rolled back.

`TestOnlyACallThatAnotherCopyHasHadIsInheritedW5` fails without the fix. `TestACallThatHangsItsHeirStallsNoOtherW5` runs the whole case.
