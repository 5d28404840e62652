# Approvals did not cover whoever had a member's record key

A model that listed the known bugs named it from the manual. With that one key, anyone could give peers false addresses, a retirement, an endorsement or a settlement, however many admins the member required.

**Cause.** Peers knew a member by that key, and did not know its admins.

**Fix.** Under rules 8 a record names the admins, and the next record and any settlement need their consents. [Approvers in records](../record-approvers.md) has the design, and what is left.

**Cost.** A record grows by about 500 bytes for three admins, and by 450 for each of their last seven changes. A peer checks a signature for each needed admin. `key require` needs the record key.
A gone member's admins each run `settlement approve`. Two changes of admins can no longer wait at once.

**Tests.** `TestG1ARecordKeyAloneRetiresNoMemberThatRequiresApprovals`, `TestG1ARecordKeyAloneSettlesForNoMemberThatRequiresApprovals` and the others in their file,
`TestG1ARecordNeedsTheConsentOfThoseWhomTheLastOneNames`, and the story "named admins".
