# A batch that outlasted its login was answered as unknown

A tester, a model, noted that a request whose body ends after its login's expiry is not told so. A batch got `UNANSWERED` for each call, though none had been submitted.

**Cause.** The token was checked before the body was read, and its end then only cancelled the request.

**Fix.** It is checked again once a request's one message has come.

**Cost.** None.

**Test.** `TestARequestWhoseBodyOutlastsItsLoginIsToldSo`.
