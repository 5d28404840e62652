# A relay that missed a change of key spread it slowly

The journal admitted it, and a model that listed the known bugs raised it again. If both relays on duty were down during `reencrypt`, the key went to one quiet ledger in 10 s. A dishonest relay could meanwhile get a segment under the key that had leaked.

**Cause.** That pace spared handshakes at a relay's start. A relay that came on duty at a post for a second time did not spread the key at all.

**Fix.** A relay on duty spreads each key that replaced another at one pace, a ledger in 10 ms, unless that link has done so already.

**Cost.** A relay that comes on duty for such a ledger opens a link to every other ledger, for 30 s.

**Tests.** `TestR19ARelayThatMissedAChangeOfKeySpreadsItAtOnce`, and for the pace `TestR19AKeyThatHasReplacedAnotherIsOfferedToEachLedgerAtTheQuickPace`.
