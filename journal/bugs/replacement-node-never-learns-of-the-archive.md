# A replacement node never learned of the archive

An independent tester, a model, found that the record which `node add` publishes does not mend a fetched file either, so `--replace` failed.
The cause, the fix and the test are those of [the former place](replaced-nodes-go-back-to-former-archive.md).
