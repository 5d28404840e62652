# An upload went on after its token was removed

**Found by** an independent tester, a model.

**How it showed.** After `token remove` had returned, an open upload stored 24 MiB more and was answered with 200.

**Cause.** An upload ignored its request's context, so that it could store what had come before a cut.

**Fix.** The end of the context interrupts the read, and no later part is stored. The token is checked again before the document is sealed.

**Test.** `TestAnUploadEndsWithItsToken`.
