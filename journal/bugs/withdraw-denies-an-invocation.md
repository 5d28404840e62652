# `Withdraw` denied an invocation that had succeeded

An independent tester, a model, found it with real processes. An app withdrew a dated key after the key window, was told that nothing had been invoked under it, and paid again. It took an open call with a key of the same second.

The invocation and the bar are two records, which are forgotten apart, and a forgotten invocation was read as none. `Lookup` read them the same way.

Under any rules, such a key is now `FORGOTTEN`. That alone would also forget, up to a window early, the bar of a key that was never invoked. So from rules 8 a dated key's bar has the invocation's height, for 2 to 10 more bytes.

`TestL5AWithdrawalNeverDeniesAnInvocationThatItHasForgotten` fails without the fix.
