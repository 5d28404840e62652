# A large result holds up a webhook's pair

This is open. A reviewer, a model, read it in the manual. A call's verdict is [tried for size](../webhook-contract.md#whether-it-can-take-the-verdict) before the vote. An outcome's or a completion's cannot be, since its call has ended by the time that its size is known.

The service must get each outcome once, whole and in order, and it refuses this one. So one of those has to give. Nothing was built.

| On paper | Why not |
|---|---|
| Send it without its result, or in parts | A service that was written for 0.7.0 would book an empty result. |
| Go on to the next outcome | That breaks the pair's order. |
| Refuse to start unless the service takes 4 MiB | No request is known to be harmless, and services with small results and a small limit would stop working. |

Waiting loses nothing, and `ferry doctor` names the pair. `TestAnOutcomeThatIsTooLargeForTheServiceHoldsUpNoOther` in `internal/connect/webhook` shows it.
