# A member's record took another's key onto its account

An independent tester, a model, found this in the [bound on what relays hold](many-relays-exhaust-a-node-together.md). A record may list any public key as a relay's, and the last listing decided whose account the key was on.
The member then kept its account just full, and the other's key lost its connection whenever it was the largest.

- A validator whose key was listed never caught up after a restart, since one answer about a missed block was larger than each of the member's fifteen relays.
- A sound relay could not carry a segment of 500 KB between two other ledgers. Connections outlive their keys' listing, so 31 records had given the member 465 small keys.

The ledger's own nodes are now on no member's account. A key that several members list is on an account of just those members together. Both cases now pass at once.

| Weighed | Why not |
|---|---|
| Refuse a key that is already listed | It changes blocks' results, and a faulty member could list a newcomer's key first. |
| Let the first listing decide | The same race. |
| Give each such key its own account | Two faulty members could make hundreds of small accounts, and a sound member's would be the largest. |

**Cost:** nothing in speed. Faulty members that list each other's keys have more accounts: two have three, and seven can have the 64 beside which a sound relay with 4 MiB is the largest.

A key that no sound record lists as a relay's, such as another ledger's node's, can still be taken in this way. Its requests here are for records and attestations. That was not tried.

`TestAMemberCannotTakeAnothersKeyOntoItsAccount` was seen to fail without the fix.
