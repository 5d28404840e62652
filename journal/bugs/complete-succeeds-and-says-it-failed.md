# A completion succeeded, and was reported as void

An independent tester, a model, killed a gateway while `ferry complete` waited for finality. The caller got the command's result, but the command exited 1 with "call 1 is not pending".

The client sent the completion again, and returned the second attempt's answer, which was void because the first had succeeded.

After an unanswered attempt, `Complete` now checks a void answer against the call's verdict, or against the state of a leg that is still pending. If that is what it asked for, it reports success. If it cannot find out, the error matches `ErrUnknown`. Each completion costs one more round trip to its gateway, for the height from which to read.

`TestACompletionIsVoidOnlyIfNoneOfItsAttemptsTookEffectL3` in `client` fails without the fix.
