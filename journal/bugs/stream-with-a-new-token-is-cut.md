# A stream with a valid token was cut as a stranger's

An independent tester, a model, opened a `CallStream` at a gateway that was starting, and at one that had yet to see the token's block. The gateway
admitted it, and then ended it with no answer, saying that it had lost its ledger.

It came from [the charge for requests without a token](unread-refusals-exhaust-memory.md). That is decided before the gateway has waited for its ledger, and it drops the
body at the first answer, which a stream sends at once.

`Hold`, by which a gateway says that it now knows the caller, refunds the charge and keeps the body. Keeping the body alone would have left the stream in the
strangers' account, whose connections a flood can close. It costs nothing. Until its token is known, a request still counts among the strangers' 2,048.

`TestAStrangerThatBecomesKnownKeepsItsBodyAndOwesNothing` shows it, and I saw it fail without the fix.
