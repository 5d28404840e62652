# A completion prepared a leg, and was reported as void

An independent tester, a model, killed a gateway while `ferry complete` prepared a deferred leg, and then had the deal's other leg refused. The command said "call 1 is not pending", though the deal's record showed its consent.

After an unanswered attempt, the client took a rolled-back leg as proof that the attempt had done nothing. But a leg is rolled back whether or not it was prepared first.

`Complete` now returns an error that matches `ErrUnknown` there, and says that the deal is rolled back.

`TestAnUnansweredConsentToADealThatIsThenRolledBackIsUnknownL3` fails without the fix.
