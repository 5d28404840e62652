# A node kept retired keys after a passing failure

An independent tester, a model, saw a restored node log "the proof of block N is being fetched" and give up deleting its retired validator keys.

**Cause.** The node tried again only if it had found a key and could not delete it. If it could not yet read a former set, it waited for the next rotation or start.

**Fix.** It tries again every two seconds after any failure.

**Test.** `TestRetiredKeysAreSoughtAgainAfterAPassingFailure`.
