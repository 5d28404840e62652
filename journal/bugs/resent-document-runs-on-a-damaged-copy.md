# A document that was sent again was executed on a damaged copy

**Found by** an independent tester, a model.

**How it showed.** The receiver's copy had a spoilt sector. A new call with the same document was executed at once, and the document stayed unreadable.

**Cause.** A transfer compared only the sizes of the parts that the store had.

**Fix.** It reads and checks every part that was there before it began, and fetches the spoilt ones again. So each call that brings a known document costs one reading of it.

**Test.** `TestA3ADocumentThatIsSentAgainMendsTheReceiversCopy`.
