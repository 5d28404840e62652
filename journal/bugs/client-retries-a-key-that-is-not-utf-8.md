# The client retried a key that is not UTF-8

A tester, a model, gave a key in Latin-1 to `Lookup`, `Withdraw`, `Cancel`, `Invoke` and `Prove`. Each tried one gateway after another until its context ended.

**Cause.** A failure to encode has no `Failure`, and so passed for a broken connection.

**Fix.** It is refused as `INVALID` at once, for any string of any request.

**Test.** `TestAKeyThatIsNotUTF8IsRefusedAtOnce`.
