# A resend after a failover broke a Sender's order under rules 3

An independent tester, a model, had a `Sender` send debit, note and release under keys that the client made, while the window had no room for the debit. The gateway's link to its
ledger stalled, and the client went to another. The app sent the note again through the same client, as `ErrUnknown` advises. When the link moved again, the release was saved before the debit.

[Before rules 4](sender-order.md) such a call names its predecessor by key alone, until the app sends that key again. That covers later attempts, and earlier ones on the same stream, which
run before the resend. But the first gateway still held a plain release, and the resend met its `after`.

A resend now waits for the answer to the call that it repeats, if a stream has ended while that call's follower was in doubt. It waits only for a call that was made before it, so no two can wait for each other.
Withdrawing the follower instead would bar its key. The cost is that such a resend is answered no sooner than the Sender's own call.

If the Sender's call fails, its followers that were in doubt match `ErrUnknown`, and may still be saved once the key has a call. Only rules 4 can tell those attempts apart.

`TestAResendMeetsNoAfterThatALostGatewayHoldsR7` fails without the fix.
