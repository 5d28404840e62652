# Two causes that may hide a saved call were called refusals

A model that listed the manual's promises saw that it called every cause but `UNANSWERED` a refusal. `FORGOTTEN` and `HISTORY_LOST` may both
stand for a call that ran, and an app that believed the manual could pay twice.

The manual is corrected. The Go client's `Send` was right, but `HISTORY_LOST` from `Withdraw` or `Cancel` did not match `ErrUnknown`.
`ferry call` advised a resend that could never be answered. The TypeScript caller took a first attempt's error as final, whatever an earlier run had
done, and the Python caller exited at each start if `Withdraw` met a lost block. All now say that the fate is unknown.
`TestARefusalThatMayHideASavedCallIsUnknown` shows the client's part.

A tester's two leads on JSON were tried too. A payload 31 to 33 deep was saved, and then reached its worker as text. It is `INVALID` now, as the
manual says: `TestJSONIsTakenOnlyAsDeepAsItIsRendered`. `0` and `-0` still make different payloads. They are different doubles, and writing them
alike would turn the resend of a saved `-0` into a conflict, whose advice is a new key.
