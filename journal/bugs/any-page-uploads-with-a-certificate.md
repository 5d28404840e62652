# Any web page could upload with a browser's certificate

A tester, a model, sent what a browser sends for another site's upload. It needs no preflight, and the document was stored under the client certificate.

**Cause.** Only preflights were refused.

**Fix.** Every request that names an origin which is not allowed is refused.

**Cost.** A page that a proxy serves under the gateway's own name must be named with `--allow-origin` too.

**Test.** `TestARequestThatNeedsNoPreflightIsServedOnlyForAnAllowedPage`.
