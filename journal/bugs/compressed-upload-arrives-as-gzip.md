# A compressed upload arrived as gzip's bytes

**Found by** an independent tester, a model.

**How it showed.** The receiver got gzip's bytes under the type of an XML invoice.

**Cause.** Plain HTTP ignored `Content-Encoding`.

**Fix.** An upload with one is refused.

**Test.** `TestPlainHTTPRefusesWhatItWouldMisread`.
