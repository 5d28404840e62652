# A receiver that was slow or hung stopped its sender's documents to others

**Found by** a developer, a model, who looked for the mirror of a [sender that hangs](many-hung-members-stop-others-documents.md).

**How it showed.** Port sent customs twelve large scans through a lone relay. With customs's bucket behind 8 Mbit/s, 4 of port's 30 small documents for a bank expired. With customs's node paused in mid-transfer, all 30 did.

**Cause.** A fetch that is not read keeps its place at the sender's node for 70 s, and one receiver could have all eight of a relay's.

**Fix.** A node looks up whom a ticket is for, and one peer gets at most three quarters of any places, in either direction. Half as many again are kept for peers that have none. A relay leaves the sender once a piece has waited 2 s for the receiver, and still delivers that piece.
A gateway counts its store's time when it sizes and cuts a range, and takes one that broke off for progress. The slowest of the 30 now takes 1.6 s, and 3.4 s beside the paused node.

The first attempt had only the gateway leave a range that waited for its store. That mended the slow bucket, and could do nothing for a node that hangs.

**Cost.** One read of the state for each fetch at the sender, and six places for a lone peer where it had eight. A node may have 96 fetches each way, where it had 64.

**Left.** Six to twelve peers that trickle at once can still fill a relay's places. Ending their errands for a newcomer's might mend that, and was not tried.

**Tests.** `TestMembersThatStopReadingHoldUpNoneOfTheirSendersOtherDocuments`, `TestOneMembersFetchesLeavePlacesAtItsSender` and `TestLendersThatHangAfterTheirProbesLeaveAPlace`.
