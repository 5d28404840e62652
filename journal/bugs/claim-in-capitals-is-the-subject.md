# A claim named `Sub` passed for the subject

A tester, a model, had an issuer add `Sub` after `sub`, and made a call as another subject.

**Cause.** The OIDC library decodes claims with a decoder that ignores case, and the last one wins. The audience and the expiry went the same way.

**Fix.** The gateway already decoded the claims with go-jose, which heeds case and refuses a name that comes twice. It now judges those, and the other library is gone. That costs nothing.

**Test.** `TestTheNamesOfClaimsAreReadAsTheyAreWritten`.
