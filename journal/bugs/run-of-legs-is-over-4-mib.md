# A run of legs was too large for a gRPC client

An independent tester, a model, gave a worker with a `max_run` of 4,096 a backlog of deals with five legs. A response of 4.4 MB ended its stream.

Only payloads counted towards a run's size, but each offer also lists its deal's legs.

That list now counts too, so runs of legs may be shorter.

`TestARunOfLegsFitsAResponse` in `internal/gateway/offer` fails without the fix.
