# A gateway that was paused across a boot calls an unheard peer

An independent tester, a model, put a ledger and its bucket back to a snapshot, with a second gateway frozen from then until after the boot. That gateway took a call to a peer that had not answered, and the call got the index of one that the peer had executed.

**Cause.** Only a gateway that starts asks which peers are unheard. One that runs on was taken to have seen the lost blocks.

**Not fixed.** To ask again after each outage leaves a race with the first call. The nodes must refuse such a batch themselves, which is not built. It is part of the known issue about snapshots that take the bucket back, and has no test of its own.
