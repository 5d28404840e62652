# An adapter followed a rehearsal that had the real keys

The journal of [the light client](../cosmos-light-client.md) had named this, and a model that listed the known bugs raised it again. A rehearsal from the last export, with the validators' keys and a new chain ID, passed for a restart. An adapter that was pointed at it confirmed calls that the true chain never had.

Nothing that an adapter sees tells the two apart, so it now follows no new ID by itself. `ferry cosmos root` still checks the quorum and the log, and says that the ID is new. The operator gives its root to `ferry cosmos trust`.

**Cost:** after a restart under a new ID, adapters wait for that step. The peers' admins needed the same root already.

`TestANewChainIDIsFollowedOnlyOnceItIsTrusted` shows it.
