# A cancelled row stopped its pair while another peer was unheard

An independent tester, a model, cancelled a PostgreSQL row for a sound peer, while a third member had been down since the ledger's last boot. The pair's later rows never left. A refused row did the same, and so would a Go `Sender`'s own key. No release had this bug.

**Cause.** A key names no peer, so the ledger withdrew no unknown key while any was [unheard](../unheard-peers.md). The later rows must wait for the withdrawal.

**Fix.** A withdrawal may name its call's destinations, and then waits only for those. That is as safe as saving the call, which takes the key on the same terms. Closing the connector's fence would have let the later rows go too, but it gives the row no outcome and does nothing for a refusal.

**Cost.** Rules 8 have a second form of the operation. A bare `Withdraw` still waits for every peer.

**Tests.** `TestRowsLeaveAfterAPowerCutWhileAnotherMemberIsDown` and `TestB1AWithdrawalThatNamesItsCallsLedgersWaitsForNoOther`.
