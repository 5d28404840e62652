# A cut upload was told that nothing was stored

**Found by** an independent tester, a model.

**How it showed.** The manual's request answered `{}` with 5 MiB stored, and the same secret took another file under another name.

**Cause.** An upload's folder comes from its name and type as well as its secret.

**Fix.** The store notes for good where each secret's upload began. That costs a listing and a write for each upload that has a secret.

**Test.** `TestAnUploadIsKnownByItsSecretAlone`.
