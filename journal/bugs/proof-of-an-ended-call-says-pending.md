# The proof of an ended call's verdict said pending

Two independent testers, both models, had a contract defer a call and end it in the same block. The listing gave its end, but the proof for that block verified as pending. The script `verdict-proof-says-pending-for-an-ended-call` shows it too.

`ExportVerdict` took the block's first verdict on the call.

It now takes the last. The cost is that such a call's first verdict cannot be proved.

`TestACallThatOneBlockDefersAndEndsIsProvedAsEnded` in `internal/gateway` fails without the fix.
