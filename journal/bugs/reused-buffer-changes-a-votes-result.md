# A worker that reused a buffer could send one caller another's result

An independent tester, a model, saw by reading that `Vote.Result` was not copied, unlike a call's payload. It was not shown on real processes.

Votes are sent after `Vote` has returned, by when the next `Vote` may have written to the same memory.

The client now copies each result, which costs an allocation.

`TestAVoteKeepsItsResultIfTheBufferIsReused` in `client` fails without the fix.
