# A borrowed key made a live relay look down

An independent tester, a model, had a member's record list the public key of another member's relay. That member's `ferry doctor` then said "process down" of a relay that was carrying its calls.

A node named each connected key by its last listing alone. It now gives every name under which the key is listed.

**Cost:** nothing in speed or availability. The borrower's name counts as connected too.

A route's last carrier has the name that the key's holder gives, among those that list it.

`TestARelayIsConnectedUnderItsOwnNameWhoeverElseListsItsKey` was seen to fail without the fix, and the tester's case now passes.
