# A listing left out a call that the same gateway had shown as settled

An independent tester, a model, restarted a node while it polled `Lookup`. The next `ListCalls` was from an earlier block, and lacked the call.

Reads from the ledger kept a floor, and answers from the gateway's feed ignored it. The feed trails most just after a node restarts.
`Info`, a live `Outcomes` and "no such service" had the same fault. They all wait for the floor now, in `internal/gateway/fresh.go`, and are
`UNAVAILABLE` after 3 s.

Looking for more found that a `Query` handler's error has no height, so a lagging node's was believed. The request now names the floor, and
a node below it does not run the handler. Nodes of earlier releases ignore that.

`TestNoAnswerComesFromAFeedThatTrailsARead` and `TestAQueryIsNotRefusedOnAnOlderStateThanAnswers` show the two.
