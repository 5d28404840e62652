# A hung standby holds its pair until the deadline

A developer, a model, found both of these by giving the stall model a second lone copy.

- A standby may not ask for a stall, but its gateway told the ledger that it was at work for as long as it sent heartbeats. So once the first copy had died, a call that hung there never stalled.
- A copy that has lost the fencing token in the middle of a slow call waits as long again for the new holder. Its gateway said nothing meanwhile. If the new holder had died, the ledger took the service for absent, and stalled the call.

A standby now counts as at work while it waits so, and until it has had one call for a limit. A call that hangs there frees its pair after two limits. The wait costs up to four operations in each limit.

`TestAStandbyHasAWholeLimitForACallAndNoMoreW6` and `TestAStandbyThatWaitsItsTurnIsNotAbsentW6` in `internal/gateway/offer` show them.

A tester had read that a call never stalls while its vote is refused for an outage of the documents' store. The model says otherwise: each refusal ends the stream, which is a try, so the call stalls after the fourth.
`TestACallWhoseVoteIsAlwaysRefusedFreesItsPairW6` passed with no change.
