# `ferry cosmos trust` did not run on an added adapter's machine

**Found by** an independent tester, a model.

**How it showed.** It asked for an rpc and a grpc address, though that adapter had both, so an expired root could not be replaced.

**Cause.** Every `cosmos` command dialled the first adapter's full node, which a fetched network file does not name.

**Fix.** The commands take the first adapter that has a `chain` table.

**Test.** `TestCommandsRunWhereOnlyALaterAdapterHasAFullNode`.
