# A short suspension barred all of a Sender's later keys

Two independent testers, both models, suspended a peer while a `Sender` had calls under the app's own keys. After the peer was resumed, every one of those keys was withdrawn, though only the first should be.

A ledger refuses a call to a closed, frozen or unknown peer before it looks at `after`. The client withdrew the key of each call that was refused for good.

Now it withdraws only the key of the call whose turn it is. One behind an unanswered call is sent again, and one behind a failed call is refused as out of order. The cost is that a bad call hears its refusal only in its turn.

`TestOnlyTheCallInTurnHasItsKeyBarredR7` in `client` fails without the fix.
