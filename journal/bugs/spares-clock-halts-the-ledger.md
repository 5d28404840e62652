# A spare's wrong clock halted its ledger

An independent tester, a model, found it. One validator was down, and another had a wrong clock, which its siblings corrected. Once a spare with the same wrong clock ran, no call was saved.

**Cause.** The ledger's clock counted listed nodes, and not seats. So did the test of how far transactions have spread, the round trip to a quorum, and the blame for a disputed block.

**Fix.** All four now count by `decide.Seats`, which has one node for each validator in office. **Cost:** none that was measured.

**Tests.** `TestASpareHasNoSeat`, and the spares in `TestClockGoesByItsPeersOnlyWhenEnoughDisagree`, `TestOnlyWhatAQuorumHasReceivedHasSpread` and `TestANodeThatIsSlowOrDownClearsNoServiceOfBlame`.
