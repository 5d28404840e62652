# Any invalid completion refused its call

A developer, a model, found it by reading. The PostgreSQL connector took every `INVALID` answer to a completion to mean that its result was too large, and refused the call.
A gateway also says `INVALID` while it sees the service under another contract. Nobody made it happen on real processes.

A failure now has `too_large`, and the connector acts only on that. It reports any other, and tries again. A new cause would have broken programs that expect `INVALID`.
A gateway of the fifth release does not set the field, so behind one an oversized completion shows as a problem until its call ends.

`TestACompletionThatIsInvalidForAnotherReasonDoesNotBecomeARefusal` shows it.
