# A Sender dropped a call's own `After`

An independent tester, a model, gave a `Sender` a call whose `After` named a key with no call. It was saved if another call of the pair was on its way, and refused otherwise.

A call has one `after`, and the `Sender` replaced it with its own.

Such a call now waits until the earlier ones are saved, and keeps its `After`. That costs a wait for finality, unless it names the call just before it.

`TestASenderKeepsACallsOwnAfterR7` in `client` fails without the fix.
