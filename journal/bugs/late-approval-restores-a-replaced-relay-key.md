# A late approval brought back a relay's replaced key

An independent tester, a model, let a peer replace a relay's key while `relay add` waited. The approval registered the old key.

Only the proposer compared the key with the peer's record.

The approver now does too, and under rules 6 so does the broker.

The story "relay that its record lacks" in `broker/golden` fails without the fix.
