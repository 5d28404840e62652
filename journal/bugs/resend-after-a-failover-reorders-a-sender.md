# A resend after a failover broke a Sender's order under rules 3

An independent tester, a model, had a `Sender` send debit, note and release under keys that the client made, while the window had no room for the debit. The gateway's link to its
ledger stalled, and the client went to another. The app sent the note again through the same client, as `ErrUnknown` advises. When the link moved again, the release was saved before the debit.

Before rules 4 such a call named its predecessor by key alone, until the app sent that key again. That covered later attempts, and earlier ones on the same stream, which
run before the resend. But the first gateway still held a plain release, and the resend met its `after`.

The first fix had a resend wait for the answer to the call that it repeats. It did not help once that call had failed, nor against another client, and is deleted.
[No such plain `after` is sent any more](made-key-reorders-a-sender-before-rules-4.md), which has the cost and the test.
