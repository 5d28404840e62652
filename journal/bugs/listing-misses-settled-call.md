# After a failover, the Go client listed from before an outcome that it had returned

An independent tester, a model, killed a client's gateway when the next was 100 ms from the ledger. `Call` had returned an outcome
of block 31, and `ListCalls` ended at block 30.

`ListCalls`, `Info` and `Prove` went round the client's check of heights. Every read now takes it, as do `Await` and the start of a live
`Outcomes`, and a worker's decisions count as heard.

Refusals name no height, so a lagging gateway could deny a saved call's proof or a contract's new state. The client now believes one only
after `Info` has shown that gateway to be level, and it has refused again. So a refused read costs two more requests.

`TestListingsInfoAndRefusalsAreNoOlderThanWhatWasHeard` shows it.
