# A proxy's page passed for an upload

An independent tester, a model, had a proxy answer every request with a page and the status 200. Five calls were confirmed that the bucket never got.

**Cause.** Any 200 counted as an upload. The same page read as an empty listing, and as a damaged object.

**Fix.** An upload's answer must have an ETag and no body, and a page that has no request ID is an outage. The ETag is not compared with the content, since encryption on the server changes it.

**Test.** `TestAProxysPageIsNoUploadNoListingAndNoDamage`.
