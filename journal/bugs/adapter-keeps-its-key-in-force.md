# One of two adapters could hold up a Cosmos chain's incoming routes for good

The manual said that an adapter which never shares its keys holds up routes once a minute. A test of the worst timing found more. If the faulty one of
two is a turn ahead, it replaces each sound key in the block that adopts it, and the other must then wait out its minute. No sound key ever served.
With more sound adapters than faulty ones, a sound one always has a turn left, and the cost is a few seconds a minute.

The chain cannot tell which of two adapters lies, so the best that it can do is share out the time. Under rules 4 an adapter that has replaced
the key within two minutes lets the next key stand for half a minute. A first loss is still mended at once.

Asking over a third of the adapters to call a key lost was rejected. It does nothing for two or three, and a single node must be able to replace a
key that it gave to one that has left.

`TestOneOfTwoAdaptersCannotKeepItsOwnKeyInForce` shows it.

No fix is left for two adapters. If one of them may lie, a reader that hears only one cannot tell whether the sound one is down or the liar is, so it must wait or be open to a lie.
A third adapter is the cure, and gateways now refuse fewer off loopback.
