# Completions for an absent peer stopped all others

An independent tester, a model, completed 1,400 long calls of a peer that was down. They waited out backpressure in all of the connector's 1,024
requests, and another peer's approved call expired.

Each peer now has its own 1,024.
`TestCompletionsForAnAbsentPeerHoldUpNoOthers` shows it.
