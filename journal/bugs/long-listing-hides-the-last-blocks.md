# A long listing hid the last blocks

An independent tester, a model, added 65,536 empty objects to one folder. `restore` exited 0 without six confirmed calls.

**Cause.** A listing that reached its bound was returned as if it were whole.

**Fix.** A listing is whole or fails. Its bound is now 256 MiB of names, and it may take as long as names keep coming.

**Test.** `TestAListingIsWholeOrFails`.
