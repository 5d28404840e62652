# An admin that had missed a rotation could not reseat from the archive

An independent tester, a model, lost every disk and two validator keys, with the admin's files from before a rotation. `restore` refused the order, and the `ferry trust --fingerprint` that it advised failed.

**Cause.** That command gets the keys from a node, and a node without data knows none.

**Fix.** The refusal also prints the keys, from the data that it has read. `ferry trust` takes them as `--validators`, if they have the fingerprint.

**Test.** `TestAnAdminThatMissedARotationReseatsWithNoNodeToAsk`.
