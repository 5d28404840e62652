# A fetched network file had no archive

An independent tester, a model, turned an archive on and then replaced a dead validator. The new node asked for ever for blocks that the others had dropped.
The cause, the fix and the test are those of [the former place](replaced-nodes-go-back-to-former-archive.md).
