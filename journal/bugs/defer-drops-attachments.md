# `Attach` with `Defer` dropped the attachments unseen

A model saw it in the code, and a test then showed it.

**Cause.** A deferred call has no result yet, so the run's attachments went nowhere.

**Fix.** The call fails with `invalid_request`, and the run's writes are dropped.

**Cost.** Such a contract must attach in its `Completion`.

**Test.** `TestA4ACallThatIsDeferredWithAttachmentsFails`.
