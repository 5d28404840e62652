# A member that had been settled with still passed for active

An independent tester, a model, found it. A newcomer saved calls to it, and waited for it at each cold start. A survivor with no other peer could not approve a successor, and `member endorse` vouched for the lost member.

**Cause.** All of these went by the member's own record, which a settlement does not change.

**Fix.** A node names the peers that it has settled with beside their records. `member join` leaves them out, and a starting node does not learn of them from that node. Approvals, `member endorse` and `doctor`'s count of endorsers ask the ledger's routes.

Fingerprints do not cover the list, since the last release must compute the same ones. A false list can only leave a member out, and `member join` prints it.

**Test.** `TestNeitherANewcomerNorItsApprovalWaitsForASettledMember` and `TestASettledMemberIsNotEndorsed`.
