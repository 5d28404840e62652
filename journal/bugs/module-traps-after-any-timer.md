# A Go module traps at a collection after any timer

A tester, a model, wrote a handler that made a context with a timeout, and then a few MB of garbage. It failed with `panic: trap` at any limits.

Once it has had a timer, Go's runtime calls `poll_oneoff` with no wait at each collection, and the host forbade every such call. Under rules 8 a wait for no time returns at once. To sleep is still a trap.

`TestAPollThatWaitsForNoTimeIsNoTrapM3` in `internal/wasm` shows it.
