# A paused gateway gave an index again

An independent tester, a model, put a ledger and its bucket back to a snapshot, and booted it while the peer that had executed a later call was down. A gateway that had been paused throughout saved a new call under that call's index. Handlers could do the same, and after a minute the lost call's key could be withdrawn.

**Cause.** Only a gateway that started after the boot knew which peers were unheard.

**Fix.** Under rules 8 [the block refuses](../unheard-peers.md#the-second-design), and the doubt about keys has no time limit.

**Tests.** `TestTheNodesRefuseACallToAnUnheardPeerFromAGatewayThatRanOn`, `TestB1NoHandlerCanInsistOnACallToAnUnheardPeer` and `TestANodeDeniesNoCallThatAnUnheardPeerMayHave`.
