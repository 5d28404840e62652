# A gateway that missed its only node's new key reaches nothing

This is open. A model that listed the known bugs raised it, and `TestAGatewayFindsItsOnlyNodeAfterANewKeyThatItMissed` shows it on real processes. It takes a simulated ledger or adapters, since a CometBFT node proves its seat.

**Cause.** The gateway finds the new record at a peer, but only the record key vouches for that. A thief of that key could list a node of its own, and the gateway would then believe whatever it said.

**No fix was built.** These were weighed by argument.

| Option | Against it |
|---|---|
| Believe the peer's copy | That is the thief's case, which `TestR20AThiefsNodesAreNotBelievedOnAPeersWord` forbids. |
| Have the simulated node prove its validators' keys | Its readers keep no anchor, so the file's validators would be believed at any age. Adapters have no such keys. |
| Have the old key sign the new one, and the node keep that for whoever asks | It is sound, since the gateway believes the old key already. It needs a new file on the node and a new answer. |

The last is the one to build. Until then, `ferry member fetch` on the gateway's machine ends it.
