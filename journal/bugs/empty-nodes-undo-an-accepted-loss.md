# Empty nodes undid a loss that had been accepted

An independent tester, a model, ran `restore --accept-loss` on two machines of four, and started everything. The ledger never started, and a repeated restore refused. The fifth release has no such fault, since its gateways are no witnesses.

**Cause.** The empty nodes had yet to take the lossy generation, so they took a gateway's proof of a lost block. They kept it, and passed it to the restored nodes as a sibling's.

**Fix.** A node that enters a lossy generation forgets a kept proof that a gateway or a sibling showed. A restore that accepts a loss passes over it too. A member's proof stays, and the start asks every member again.

A second reader saw that the first form of this took a member's node for a sibling.

**Test.** `TestEmptyNodesThatAGatewayHasReachedDoNotUndoALoss` and `TestAnAcceptedLossLeavesAMembersProof`.
